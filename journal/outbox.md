# The outbox

## The problem

An app built on 0.5.0 lost a trip that its driver ended in a tunnel, if the app was then killed. A payment was safe only once
`prepare` had given it a handle, and `prepare` needs an edge's stamp. The app could store the request itself, but then had
to get right when a handle is made, stored and forgotten, in each of three languages.

## The design

An entry is stored with no handle. A sender prepares one, stores it, and only then sends. From then on the entry is resumed,
and only the call that prepared the handle can give it up again. `outbox/rules.rs` is that table.

| Question | Chosen | The others, and why not |
| --- | --- | --- |
| What makes it run once? | A handle, drawn when the entry first leaves | *The entry's ID as the app's own key* would survive a copied folder. But an edge that turns an own key away says nothing of earlier calls, so no entry could ever be reported as refused or expired. |
| How is it stored? | A file for each entry, replaced by a rename | *SQLite* adds a library to every app, and one bad page can take many entries. *One log* needs compaction, and a damaged length loses all that follows. |
| Where is the handle? | In the entry's file | *A file beside it* would spare a copy of the body. But if that file were lost, the entry would look unsent and run again. *A slot that is written in place* cannot tell a torn write, which was never sent, from a rotted one, which was. |
| Who may work at once? | Anyone can add. Each account has one sender | *One lock for the folder* would make `enqueue` fail while an entry waits in a tunnel, which is when it is needed. *No lock for listings* could miss a file that is being renamed, and so break the order. |
| When is an entry deleted? | When the app asks for the next report | *Before the report*, a kill would lose a receipt. |
| How does it get a token? | As plain headers, given with the account | *A callback for each entry*, as subscriptions have, could give the next user's token in the middle of a pass. |
| Does it retry by itself? | Only as any payment does, until the client's timeout | Android and iOS decide when an app runs in the background, and their schedulers have the backoff. A timer of ours would not run when it matters. |
| What if the request has a token? | The three standard headers are left out, and other names of credentials are refused | *Leaving out all that QPACK takes for a credential* would silently drop `x-partition-key` or `x-card-token` from a payment. |

## What writing it out showed

- **"It did not run" must be stored before it is reported.** Otherwise an app hears `Refused` and is killed, and the next pass
  resumes the handle, which may now run. The same holds for `Expired` and a clock that is set back. So both are stages in the file.
- **A sender syncs the folder before it reads it.** The last one may have died between the rename that stored a handle and its sync.
  The next would send that handle, and a power cut would then bring back the unsent entry. No test here can cut the power: one checks
  the order of the system calls when an entry is added, and this rule rests on reading.
- **A sender gives up its lock while it holds the listing's.** Otherwise an entry that is added just then meets `Busy`, and waits for a
  sender that has gone.
- **Expiry must bound the call.** A first attempt can wait 75 s in a tunnel. And once a handle has left, an expired entry is only asked
  about. `absent` proves nothing, as an attempt may be on its way, so that ends as `Unknown`.
- **The checksum covers the format's number.** A flipped bit there would pass for a later release's entry, and stop the outbox for good.

## How it is tested

strace kills the command, or fails its call with ENOSPC, at each `mkdir`, `flock`, `write`, `fsync`, `rename`, `unlink` and send in turn.
It counts each thread's calls apart, and strikes the first thread to reach a count, so a later thread's early writes are passed over.
The simulation gives each phone a real folder, and kills apps, fills and slows their disks, and sets their clocks.

## One entry is one payment

The outside test of 0.6.0 found four ways to pay an entry twice or as another user, and four to delete one that had not run.

| Question | Chosen | The others, and why not |
| --- | --- | --- |
| How is a copy known? | Each entry holds the inode number and time of birth of the file that it was written to | *A key drawn at `enqueue`* protects only within the ledger's retention, and gives up `Refused` and `Expired`. *One marker for the folder* survives a restore into that folder. *The inode alone* is given out again by ext4 as soon as it is free. *The time of birth alone* is copied by Apple's tools. *`ctime`* moves when an update of the system labels files anew. *A secret in the Keystore* is no part of the Rust client or the command. |
| What of a copy that has a handle? | It is only asked about | *Resuming it* looks safe. But the original may have been refused, given that handle up, and paid under the next. |
| What of a backup of hard links? | A file that loses its name and has another is emptied | It is the same file, so nothing else tells it apart. |
| Whose token is it? | The entry names its account, and a route with `user` compares | *Reading the token on the phone* works only for JWTs, and guesses at the claim. *Remembering the first user* does not help an entry that has never been sent. A route that does not verify users still cannot tell. |
| How are cancelled calls ordered? | A call waits for the lock in its own future, and only then hands its work to a thread | *A queue for each folder in the process* misses a second spelling of the path, and can be held through a fork. |
| Which refusals end an entry? | A list of those that find fault with the request | The list of those that do not had missed 404, 405, redirects and every gRPC status. |

A rolled-back snapshot of a whole file system keeps the files themselves. Nothing on the device can tell that it has happened.
