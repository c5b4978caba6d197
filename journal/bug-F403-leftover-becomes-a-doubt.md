# F403: A killed retry's row becomes a doubt a retention later

The tester of the operator's fixes found that F375's fix lasts one retention. The key's own row then expires and the leftover does not, so 10 of 12 confirmed
payments were listed as in doubt again. `spread` or `reconcile` before then clears them.

It is open. We weighed two fixes and built neither. Hiding any such row that has no row at the key's own address would also hide a real doubt whose own row was lost
with its shard. Having `list` settle leftovers helps only if someone runs it in time. Edges would have to settle them before the own row expires.
