# F2460: short packets passed for progress on a path that drops full ones

`a_path_that_drops_some_kind_of_packet_is_appeased_or_left_for_tcp` began to fail, with 13.5 s where it had taken 6.5 s. No change to the navigator had caused that.

**Cause.** A link counts as starved after six periods with losses and no full packet. A period counted as having one if 1,000 bytes arrived. A trace showed periods with 1,100 to 2,300 bytes, all in short packets, and each started the count again. So the time had always depended on how the server's short packets happened to fall.

**Fix.** Under 6 kB in a period are no progress if over two packets were missed for each 1,000 bytes that arrived. Uploads had such a rule already. The case now takes 5.0 s with one edge or three.

**Not chosen.** Counting full packets in QUIC is exact, but a lossy stream of short events has none either, and would then look starved.
