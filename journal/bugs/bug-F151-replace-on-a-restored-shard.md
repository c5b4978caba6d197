# F151: `join --replace` recorded no loss on a restored shard

The disks tester found it. The command printed what a real replacement prints, and 8 to 13 of 20 retries were charged again.

**Cause.** It looked at the flag only for stores with no map.

**Fix.** A store that is named and holds keys is refused, with the command for a restored one. An empty one always records
the loss, map or no map. So running it again after payments have resumed changes nothing.

**Cost.** None.

**Test.** `restores::a_restored_shard_does_not_pass_for_an_empty_replacement`.
