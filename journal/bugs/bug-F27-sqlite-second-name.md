# F27: One SQLite file under two names ran a payment twice

The specs tester found it. Two edges opened one file through a hard link, announced one identity, and each ran the payment.

**Cause.** SQLite names its log and its locks after the path.

**Fix.** A file with more than one link, or one that is itself a mount point, is refused when it is opened. Linux reports the
latter from 5.8 on.

**Cost.** A container must mount the folder. A backup made of hard links keeps edges from starting.

**Test.** `locations::a_file_with_a_second_name_is_refused_and_a_symbolic_link_is_not` and
`a_file_that_is_mounted_without_its_folder_is_refused`.
