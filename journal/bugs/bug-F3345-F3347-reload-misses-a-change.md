# A reload said "reloaded", and had missed a change

The outside test of the operator's tools found both. `--config edge.toml --reload` in a new release's folder left a revoked API key working (F3347). A changed `OTEL_` variable was ignored (F3345).

**Cause.** The running edge reloads in place if the command has the same program, arguments and variables as itself. That left out the working folder, which gives a relative path its meaning, and the collector's variables.

**Fix.** Both now count, so a new edge takes over. The folder counts by its inode, which a switched link and a renamed folder both change. It counts only if a file's path is relative, so that a whole path reloads in place from anywhere.

**Cost.** Such a reload is a take-over.

**Test.** `take_over/reloads.rs`: `a_relative_path_names_the_file_in_the_folder_of_the_reload` and `a_variable_that_the_edge_reads_is_one_of_its_settings`.
