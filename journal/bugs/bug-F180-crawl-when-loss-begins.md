# F180: When a clean link began to lose packets, small responses waited for seconds

The wire tester found it. An app used 2% of its link, which then began to lose 20%. The edge slowed to about 10 KB/s, and waits rose to 4 to 20 s.

**Cause.** More loss than the radio had shown passed for congestion. The sender then kept under what was being delivered, which was only what the app had asked for.

**Fix.** A loss is no reason to back off if the sender has offered under a quarter of its rate since that packet left, unless most packets are being lost.

At first the rule did not apply under a ceiling, and 3 of 60 phones with responses of 5 KB still waited 1.3 to 7 s. With 40% in place of
a quarter, a policer dropped 6.1% of bursts, over the promised 5%. A load of over a quarter of the rate still backs off when loss rises.

**Cost.** A policer with a 200 kB bucket drops 2.9% of bursts, where it dropped 1.2%. The rest was measured with [F141](bug-F141-crawl-after-a-fade.md).

**Test.** `comeback::a_light_load_is_not_slowed_when_a_clean_link_begins_to_lose_packets`, with 60 seeds for each of two loads.
