# F482: A container's start was taken for a reboot

The tester of the operator's fixes found this regression from F204's fix. An edge started in a new container with its own boot ID and uptime, beside a running one
on the same SQLite file. The identity changed, and a payment that the running edge had begun was answered `in_doubt`. Nothing ran twice.

**Cause.** A last tick from before the boot was taken to show a reboot, though ticks are 1 s apart.

**Fix.** If the last tick is less than 4 s old, the new edge waits until another comes or those 4 s are over. The tester proposed a plain margin. That was not taken, since two
clones that start within the margin of their snapshot would share an identity again. An edge that is stalled for those 4 s still sees the identity change.

**Cost.** A start within 4 s of the last tick before a boot takes up to 4 s longer.

**Test.** `store::home::tests::a_boot_just_after_a_tick_is_a_reboot_only_if_no_other_tick_follows`.
