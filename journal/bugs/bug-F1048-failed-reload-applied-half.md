# F1048: A reload that failed had applied half of its file

The outside test of reloads and take-overs found it. `--reload` exited with 1, and the refused file's backend then ran 20 of 20 payments.

**Cause.** Routes, pools and certificates were installed first. Only then did the edge see that another setting needed an heir, and nothing was undone when that failed.

**Fix.** The edge first asks whether any setting needs a new edge, and then applies nothing. Otherwise the one step that can fail comes before every change.

**Cost.** SIGHUP refuses a file with such a setting, where it applied the rest and warned.

**Test.** The command's `take_over::reloads::no_part_of_a_file_applies_unless_all_of_it_does`, which failed before. The edge's `operations::a_reload_swaps_routes_and_certificates_under_open_connections` expected the half. It now expects nothing, and then the whole from a file without that setting.
