# F291: `edge --check` passed a wrong list of SQLite shards

The second operator tester found it. The edge then exited at once, as it did with `admin` on the port of `listen`.

**Cause.** The check looked at each file alone, and at no address.

**Fix.** It reads the files' maps and compares them as an edge does, and compares the two addresses.

**Cost.** It opens a file that has a log as an ordinary reader.

**Test.** `confirmation::the_check_refuses_a_list_of_files_with_which_no_edge_starts` and `edge::check_refuses_one_port_for_clients_and_for_the_admin`.
