# F182: With three urgencies, the least urgent upload got nothing

The wire tester found it, with five uploads of urgency 3, 3, 4, 4 and 5. The last failed after 66 to 76 s.

**Cause.** One debt was kept, from the most urgent level to all others, and writers were woken by level. So the second level took all of it.

**Fix.** A debt is paid to the writer that has waited longest, whatever its level ([F140](bug-F140-long-upload-starves.md)). The three less
urgent uploads now get 8 to 9% each. So, as in the queue, levels below the most urgent are not ranked among themselves.

**Cost.** It was measured with F140.

**Test.** `shares::every_urgency_has_a_part_of_the_less_urgent_quarter`, with up to eight urgencies.
