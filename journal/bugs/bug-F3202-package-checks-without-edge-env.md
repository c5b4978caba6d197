# The package checked the settings without `edge.env`

The outside test of the operator's tools found it. With `LARKWIRE_LISTED_AS` in that file, an upgrade called sound settings wrong, and left the old edge serving.

**Cause.** The package's script ran `--check` by itself, outside the unit.

**Fix.** The script only reloads the unit, which checks the settings with its own user and variables. The manual's check now loads `edge.env` through `systemd-run`. That command has not been run under a real systemd.

**Cost.** The cause of a refusal is in the unit's log, and no longer in the installation's output.

**Test.** `take_over/reloads.rs`: `the_package_leaves_the_check_of_the_settings_to_the_units_reload`.
