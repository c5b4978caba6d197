# Journal

Why each design won: the problem, the options with their numbers, and the wrong guesses. An entry's figures are
those of its day. Today's are in [performance.md](../docs/reference/performance.md). An entry that a later design has replaced says so in its first line.

The *reference workload* is a generated ride-hailing rush hour that is kept outside this repository. The built-in
`rush-hour` of [the lab](../docs/reference/lab.md#workloads) has the same shape, and `city` and `rural` are the lab's links.

Each file in [bugs](bugs) tells of one bug: who found it, its cause, the fix, the cost and the test. The testers were models.
Their numbers have gaps, and a few bugs are told only in their design's entry.

## Read these 15 first

They have a ★ in the tables below.

1. Why small requests are fast: [compact-blocks](compact-blocks.md), [quic-engine](quic-engine.md), [radio-links](radio-links.md), [repair](repair.md).
2. What the client does when an edge fails: [navigator](navigator.md), [call-machine](call-machine.md), [true-outcomes](true-outcomes.md).
3. The edge's cost, overload and releases: [short-way](short-way.md), [spare-time-and-windows](spare-time-and-windows.md), [one-way-take-over](one-way-take-over.md).
4. Why a payment runs at most once: [ledger-format-2](ledger-format-2.md), [settling](settling.md), [ledger-old-disks](ledger-old-disks.md).
5. How the whole is tested and measured: [simulation](simulation.md), [where-the-time-goes](where-the-time-goes.md).

## Header compression

| Entry | Question |
| --- | --- |
| [qpack-policy](qpack-policy.md) | What does the standard encoder insert, and how does it keep room? |
| ★ [compact-blocks](compact-blocks.md) | How do 1.5 kB of headers become a few dozen bytes? |
| [short-lived-values](short-lived-values.md) | How is a value compressed that is gone before its insert is acknowledged? |
| [held-header-blocks](held-header-blocks.md) | Where does a blocked header block wait, and who pays for it? |
| [no-indexing](no-indexing.md) | How is a stranger's text kept out of the table? |
| [qpack-floods](qpack-floods.md) | How small can standard blocks be in a flood of long values? |

## The transport

| Entry | Question |
| --- | --- |
| ★ [quic-engine](quic-engine.md) | Why is QUIC our own, and what did that gain? |
| [quic-audit](quic-audit.md) | How was the engine tested against a hostile peer, and what did that find? |
| [congestion-control](congestion-control.md) | How fast may a sender go when loss is not congestion? |
| ★ [radio-links](radio-links.md) | What does a sender do on a link that swings and stalls? |
| [jitter](jitter.md) | How is jitter told from a queue? |
| [careful-resume](careful-resume.md) | How fast may a new connection start? |
| [fewer-sends](fewer-sends.md) | Do one grid, lazy acknowledgements or longer bursts save an edge CPU? |
| [crawling-links](crawling-links.md) | What do the slowest small requests wait behind? |
| [scheduling](scheduling.md) | In what order do streams leave? |
| [urgency](urgency.md) | How does a small request pass tiles, marked or not and at any size? |
| [long-streams](long-streams.md) | When is a stream a series of messages? |
| ★ [repair](repair.md) | What is sent again before it is known to be lost? |
| [lone-pushes](lone-pushes.md) | What does a link's first loss cost a small message? |
| [stock-clients](stock-clients.md) | What can an edge do for a client whose uplink it cannot repair? |
| [unread-responses](unread-responses.md) | Can a response have credit that unread ones cannot hold? |
| [two-round-trips](two-round-trips.md) | How does a launch get past the amplification limit? |
| [early-data](early-data.md) | What may go as 0-RTT, and how is a ticket good only once? |
| [saved-tickets](saved-tickets.md) | How does a ticket outlive the app, and serve at any edge? |
| [handshake-cost](handshake-cost.md) | What does a newcomer cost an edge, and what is the floor? |
| [path-state](path-state.md) | What belongs to a path, and what to its connection? |
| [second-network](second-network.md) | What must a client with two paths beat? |
| [two-paths](two-paths.md) | When is a second path used, and what does it cost? |
| [tiles-on-both-networks](tiles-on-both-networks.md) | How do two networks share a screen of tiles? |

## The client

| Entry | Question |
| --- | --- |
| [subscriptions](subscriptions.md) | How do events outlive their edge, and why do phones move with no fault? |
| [outbox](outbox.md) | How is a payment stored with no network, and still run once? |
| [failover](failover.md) | What becomes of the requests that a failing edge catches? |
| ★ [call-machine](call-machine.md) | What owns "may it have run?", and how is every order of events searched? |
| [long-transfers](long-transfers.md) | How does a download go on at another edge, and a file get sent again, with no two versions joined? |
| [modes](modes.md) | What stays with Larkwire when an app turns it off? |
| [failure-detector](failure-detector.md) | How can a phone leave a dead edge in half a second, and yet not flood a stalled radio? |
| ★ [navigator](navigator.md) | How does one state machine decide where a phone is connected, and when it is offline? |
| [edge-choice](edge-choice.md) | Which of 400 edges should a phone use, and would 0-RTT get it there sooner? |
| [directory](directory.md) | How do phones find their city, and share out a fault? |
| [waiting](waiting.md) | What may a waiting phone send, and what happens to its limits while it is suspended or policed? |
| [edge-hosts](edge-hosts.md) | Which hosts may an edge speak for? |
| [phone-cost](phone-cost.md) | Why had a phone's instructions for a request risen? |
| [phone-trust](phone-trust.md) | What does a pin prove, and what becomes of a proxy or a P-521 root? |
| [latest-values](latest-values.md) | Which value is replaced, and what holds after an unknown outcome? |
| [upload-progress](upload-progress.md) | What is counted on each wire? |
| [end-marks](end-marks.md) | What shows that a body is whole behind a proxy? |
| ★ [true-outcomes](true-outcomes.md) | What does an answer prove, and when is a refusal waited out? |
| [edge-or-plain-server](edge-or-plain-server.md) | How does a client know what it is talking to? |
| [order-numbers](order-numbers.md) | What does a latest value's number rest on? |

## The bindings

| Entry | Question |
| --- | --- |
| [okhttp](okhttp.md) | Where in OkHttp does Larkwire go, and how does one call pay once? |
| [one-write](one-write.md) | How does one OkHttp call pay once, without guessing which request is the payment? |
| [okhttp-uploads](okhttp-uploads.md) | How is a body of any size streamed within one write? |
| [okhttp-cost](okhttp-cost.md) | What does a call cost beside plain OkHttp? |
| [phone-streams](phone-streams.md) | How does an app stream a request, and where does it go when no edge answers? |
| [whole-ride](whole-ride.md) | What did a whole ride in Kotlin show? |
| [url-session](url-session.md) | What does Linux's Foundation do to a protocol? |
| [binding-wake-ups](binding-wake-ups.md) | Which thread crossings can Python and Swift do without? |
| [python-exit](python-exit.md) | Why did Python abort at exit? |
| [okhttp-sends-or-refuses](okhttp-sends-or-refuses.md) | What may the interceptor do in an app's place? |
| [interceptors-turns](interceptors-turns.md) | Which of an interceptor's requests is the app's, and what does a retry get? |
| [named-outcomes](named-outcomes.md) | Whose outcome does a failure report? |
| [task-cookies](task-cookies.md) | Which cookies do a redirect and the fallback send? |

## The edge's CPU and memory

| Entry | Question |
| --- | --- |
| [workers](workers.md) | How do packets reach a worker, and requests the state machine? |
| [edge-cpu](edge-cpu.md) | What does a packet cost the edge? |
| [proxy-cost](proxy-cost.md) | What does a request cost it? |
| [data-path](data-path.md) | How near to the roofline is a proxied request, and what is in the way? |
| [cost-of-whole-trips](cost-of-whole-trips.md) | What do whole trips cost an edge, and why is half of nginx out of reach so far? |
| ★ [short-way](short-way.md) | How is a read answered with no task or `HeaderMap`, and what does that save? |
| [long-bursts](long-bursts.md) | When may packets leave in long bursts? |
| [a-beat-by-distance](a-beat-by-distance.md) | How seldom can a worker wake before a phone notices, and what else was left to save? |
| [cost-of-waking](cost-of-waking.md) | What does an edge's CPU go on, and why does the cache save little? |
| [stalled-transfers](stalled-transfers.md) | How do rides pass transfers that have stalled? |
| [memory-account](memory-account.md) | How is the budget kept with nothing reserved? |
| [edge-memory](edge-memory.md) | What does a phone keep resident, and which code makes parity? |
| [idle-connections](idle-connections.md) | What does an idle phone hold? |
| [overload](overload.md) | What does an edge do past its capacity? |
| [handshake-storms](handshake-storms.md) | What does a worker do when thousands of phones connect at once? |
| [losing-an-edge-at-peak](losing-an-edge-at-peak.md) | Why do the other edges not tip over, and where do they still? |
| [overload-at-equal-load](overload-at-equal-load.md) | Why did payments fail in a flood, and where is overload still worse than in 0.5.0? |
| ★ [spare-time-and-windows](spare-time-and-windows.md) | What does an overloaded worker spend its time on, and where does it still collapse? |
| [rationing](rationing.md) | Who holds small requests back when an edge is far past its peak? |

## The proxy

| Entry | Question |
| --- | --- |
| [ordinary-traffic](ordinary-traffic.md) | What did nginx serve that we did not, and why? |
| [backend-connections](backend-connections.md) | Why does a payment take a new connection, and what does the proxy cost? |
| [reusing-connections](reusing-connections.md) | When may writes share a backend's connection? |
| [backend-faults](backend-faults.md) | When is a request hedged, and a backend ejected? |
| [calls-as-records](calls-as-records.md) | Why is a call to a backend a record, and no future? |
| [other-protocols](other-protocols.md) | What do TCP clients, TLS and HTTP/2 backends, and long bodies cost beside nginx? |
| [slow-origins](slow-origins.md) | How many requests may wait at a backend? |
| [changing-pools](changing-pools.md) | How do backends come and go, and who is busy? |
| [proof-of-not-running](proof-of-not-running.md) | How can the edge know that a backend never ran a payment? |
| [early-responses](early-responses.md) | What becomes of an upload that is answered before its end? |
| [whole-writes](whole-writes.md) | How does a write reach its backend whole? |
| [whole-successes](whole-successes.md) | When may a client be told that its write has succeeded? |
| [http2-neighbours](http2-neighbours.md) | Which requests may share an HTTP/2 connection, and how is a dead one found? |
| [http2-windows](http2-windows.md) | How does each stream get a window of its own size? |
| [cache](cache.md) | What may be shared, and on which libraries? |
| [front-door](front-door.md) | Whose rate is limited, and who may name a client? |
| [gateway](gateway.md) | Where does a rewrite take effect, and whose guards must it pass? |
| [take-over](take-over.md) | Who reads the port while two edges run? |
| [log-queue](log-queue.md) | What happens when the log takes nothing? |
| [seeing-an-edge](seeing-an-edge.md) | How is an abandoned request logged, and how are alerts and the package tested? |
| [phones-wait](phones-wait.md) | How does the edge see a phone's wait, and what does that cost? |
| [sticky-pools](sticky-pools.md) | Who is a sticky client, and how does the edge learn that a backend refuses its certificate? |
| [rotation](rotation.md) | What does the secret protect, and when does a certificate's file count? |
| [other-ways](other-ways.md) | Whose terms does a request get that reaches another route's handler? |
| [admission](admission.md) | Which routes must admit a request? |
| [framing](framing.md) | What shows a whole body or a clean connection? |
| [cache-changes](cache-changes.md) | Which fetch may store after a write or a purge? |
| [resolving-names](resolving-names.md) | Why are backends' names not left to `getaddrinfo`? |
| ★ [one-way-take-over](one-way-take-over.md) | How does a take-over let open work finish? |
| [last-word](last-word.md) | How does a browser hear of a write that breaks off? |
| [cache-terms](cache-terms.md) | How do purges, reloads and late writes hold at once, at any size? |
| [real-origins](real-origins.md) | How is an origin cached that sends no `public`, or takes a token in its URLs? |
| [purge-list](purge-list.md) | How does one purge reach every edge, and one that was away? |
| [city-cache](city-cache.md) | How do a city's edges share a cache, and why not through a shield? |
| [compression](compression.md) | Which levels, on which threads, and where is a compressed body kept? |
| [guards](guards.md) | Which requests do `user`, a rate limit and the cache's `vary` cover? |

## Payments

| Entry | Question |
| --- | --- |
| [payment-stamps](payment-stamps.md) | How does a retry name its ledger and its age without the phone's clock? |
| [what-is-a-payment](what-is-a-payment.md) | Which POSTs get a key, and who decides? |
| [what-is-a-retry](what-is-a-retry.md) | When are two requests the same key, caller and payment? |
| [scopes](scopes.md) | What had the rules for whose key it is to keep, in 0.3.0? |
| [one-scope-a-host](one-scope-a-host.md) | Who says whose key it is? |
| [freeing-by-record](freeing-by-record.md) | What in an export frees a key? |
| [stated-refusals](stated-refusals.md) | Which statuses free a key? |
| [proxies](proxies.md) | What does a refusal prove behind a proxy that repeats writes? |
| [regions](regions.md) | How does a payment stay in its region, and leave it in a cut? |
| [one-reading-of-a-key](one-reading-of-a-key.md) | How do edges and operators come to read a key alike? |
| [one-ending-of-a-claim](one-ending-of-a-claim.md) | What ends a claim? |
| [only-a-record-frees](only-a-record-frees.md) | Why does absence from an export free nothing? |
| ★ [settling](settling.md) | How does a doubt settle with no operator? |
| [evidence-for-voids](evidence-for-voids.md) | When may a void free a key, and when may a receipt leave? |
| [checking-a-backend](checking-a-backend.md) | How is a backend tested against the settling contract? |
| [freeing-by-attempt](freeing-by-attempt.md) | What in an export frees a key? |
| [pins](pins.md) | Which user does a handle belong to? |
| [operators-responses](operators-responses.md) | How is an operator's response encrypted? |

## The ledger

| Entry | Question |
| --- | --- |
| [ledger-store](ledger-store.md) | How does one set of rules hold on both SQLite and PostgreSQL? |
| [ledger-shards](ledger-shards.md) | How does a ledger grow and fail in parts, under one stamp? |
| ★ [ledger-format-2](ledger-format-2.md) | How does a key have one row, whatever the settings? |
| [ledger-migration](ledger-migration.md) | How are earlier edges shut out, with a pause that does not depend on the ledger's size? |
| [upgrade-order](upgrade-order.md) | In which order should a fleet take the migration? |
| [ledger-format-3](ledger-format-3.md) | How does the next migration shut 0.5.0's programs out? |
| [upgrade-from-0.5.0](upgrade-from-0.5.0.md) | What happens when a loaded fleet follows the upgrade's runbook, goes back, or takes the wrong order? |
| [ledger-scale](ledger-scale.md) | Can one primary serve 400 edges? |
| [ledger-commit-cost](ledger-commit-cost.md) | Why do 10,000 payments a second wait so long? |
| [ledger-gatherer](ledger-gatherer.md) | Can 400 edges share their commits? |
| [ledger-shard-cost](ledger-shard-cost.md) | How are shards laid out, do they need gatherers, and what do 100 million keys cost? |
| [ledger-pace](ledger-pace.md) | When may a batch follow another, and what is the peak? |
| [ledger-failover](ledger-failover.md) | How did Patroni lose commits, and what prevents it? |
| ★ [ledger-old-disks](ledger-old-disks.md) | What keeps a node with an old disk from leading, and what if commits are lost anyway? |
| [ledger-early-failover](ledger-early-failover.md) | Must a shard wait 20 s for a lost primary's lease? |
| [streams-only-from-a-primary](streams-only-from-a-primary.md) | From whom may a standby stream? |
| [one-shape-of-shard](one-shape-of-shard.md) | Why has a shard exactly three members, and how is it upgraded? |
| [failover-in-three-seconds](failover-in-three-seconds.md) | Where did a failover's time go, and what does a machine that stalls cost? |
| [vacuum-at-size](vacuum-at-size.md) | How do 20 million rows expire without holding up payments? |
| [replacing-a-region](replacing-a-region.md) | How are lost shards replaced with no restart of the edges? |
| [recovery-by-evidence](recovery-by-evidence.md) | How do the commands know that a recovery from lost commits is whole? |
| [ledger-limits-of-three-nodes](ledger-limits-of-three-nodes.md) | Which faults must stop a shard of three nodes? |
| [exploring-the-guard](exploring-the-guard.md) | Can any order of faults make an election lose a commit? |
| [kept-witness](kept-witness.md) | How does an edge notice a ledger that has lost commits? |
| [facts-that-refuse](facts-that-refuse.md) | Which facts keep a node from leading, or a server from paying? |
| [copies-fail-closed](copies-fail-closed.md) | What does a copy of a ledger do? |
| [one-shards-loss](one-shards-loss.md) | Whose handles does one shard's loss end? |

## Tests

| Entry | Question |
| --- | --- |
| [link](link.md) | How are links and workloads emulated cheaply? |
| [whole-trips](whole-trips.md) | How are launches, returns and pans measured, and where does 0.3.0 stand on them? |
| [many-phones](many-phones.md) | How do 7,500 phones and their edge fit on one machine? |
| [checking-every-answer](checking-every-answer.md) | How is every header list and payment checked from outside? |
| [virtual-time](virtual-time.md) | How does the whole system run in virtual time? |
| ★ [simulation](simulation.md) | How does one seed drive phones, edges and a ledger through faults? |
| [fault-campaign](fault-campaign.md) | How is a payment stopped at an exact step with no hooks in the product? |
| [campaign-stranger-who-moves](campaign-stranger-who-moves.md) | Why did the fault campaign fail once, with nothing run twice? |
| [drill](drill.md) | How is a fleet of 400 edges checked on one machine? |
| [losing-a-zone](losing-a-zone.md) | What do 180,000 phones see when a third of the edges and a ledger node fail together? |
| [ten-thousand-payments](ten-thousand-payments.md) | Do 400 edges keep 10,000 payments a second while a zone goes? |
| [power-cuts-of-format-2](power-cuts-of-format-2.md) | Does a real power cut lose a confirmed payment? |
| [format-2-from-outside](format-2-from-outside.md) | Does format 2 hold when it is used by the manual? |
| [audit](audit.md) | Do the promises hold for an outsider, while nodes fail under load? |
| [loosened-tests](loosened-tests.md) | Do the tests that were loosened pass as first written, and can the audit fail? |
| [outside-check](outside-check.md) | What did someone who wrote none of the new features find in them, and by which method? |
| [ci](ci.md) | Where does CI's time go, and why did it fail by chance? |
| [chance-failures-under-patroni](chance-failures-under-patroni.md) | Why did tests of the guard fail now and then? |
| [recorded-bugs](recorded-bugs.md) | What became of the bugs that were already on record? |
| [assumptions](assumptions.md) | Why can no system do without the promises' assumptions? |
| [design-reading](design-reading.md) | What does a new maintainer stumble on? |
| [frozen-releases](frozen-releases.md) | How is every release's stored data tested without its programs? |
| [repeatable-tests](repeatable-tests.md) | How do the simulated tests repeat? |

## Measurements and releases

| Entry | Question |
| --- | --- |
| [light-phones](light-phones.md) | How can 32 cores drive 30,000 phones and their edge? |
| [one-edge-at-its-target](one-edge-at-its-target.md) | What do 30,000 phones cost one edge, for an hour, and what does a zone's loss cost at peak? |
| ★ [where-the-time-goes](where-the-time-goes.md) | On 400 machines, what do the edges spend their time on, and why are the last ones last? |
| [studies](studies/README.md) | Where do the tail and the edge's CPU go, and is there a better engine for the ledger? |
| [studies of 0.5.0](studies/0.5.0/README.md) | What were the floors of cost, overload and the link, and which designs caused the worst bugs? |
| [baseline](baseline.md) | What are later versions measured against? |
| [peers](peers.md) | How were the other HTTP/3 stacks tuned for the comparison? |
| [figures-of-0.1.0](figures-of-0.1.0.md) | What did the first release measure? |
| [figures-after-the-rebuild](figures-after-the-rebuild.md) | What did each part measure as it was rebuilt, with its breakdowns? |
| [figures-of-0.2.0](figures-of-0.2.0.md) | What did 0.2.0 measure? |
| [figures-edge](figures-edge.md) | The same, for one edge's CPU, memory and capacity |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes cost? |
| [manual](manual.md) | What left the manual, and why is it no shorter? |
| [manual-read-back](manual-read-back.md) | What did a first reading of the manual get wrong? |
| [figures-of-0.4.0](figures-of-0.4.0.md) | Which runs were behind 0.4.0's waits? |
| [edge-figures-of-0.4.0](edge-figures-of-0.4.0.md) | The same, for one edge's CPU, memory and capacity |
| [records-of-0.4.0](records-of-0.4.0.md) | Which of 0.4.0's recorded faults showed? |
| [figures-of-0.6.0](figures-of-0.6.0.md) | Which runs are behind today's figures? |
| [packages](packages.md) | How is each package built, and tried outside the checkout? |
| [release-0.3.0](release-0.3.0.md) | Which checks did 0.3.0 pass and fail? |
