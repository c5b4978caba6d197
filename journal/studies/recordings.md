# The recorded links

Each line of a `.down` (to the phone) or `.up` file is a millisecond at which 1,500 bytes may leave the queue. This is
Mahimahi's format. A time repeats when more may leave, and the trace loops at its last time.

The traces hold capacity only: no loss and no base delay. They were recorded with the link saturated. Runs of gaps of
almost exactly one second may come from the recorder and not from the radio. Rates are means in Mbit/s, and "stall" is the
longest gap either way. Pairs marked * were not recorded together.

| Pair | Down | Up | Stall, s | Down from | Up from |
| --- | --- | --- | --- | --- | --- |
| `steady-city`* | 8.8 | 2.5 | 0.4 | ALCC `CityDrive` | Orange `orange-4G-traces-A-up.pps`, first 300 s |
| `verizon-lte` | 5.0 | 5.9 | 1.7 | Mahimahi `Verizon-LTE-short.down` | its `.up` |
| `fast-driving`* | 10.9 | 6.8 | 2.3 | Mahimahi `TMobile-LTE-driving.down`, first 325 s | Orange `orange-4G-traces-highway-up.pps` |
| `att-driving-2016` | 4.6 | 1.9 | 4.1 | Mahimahi `ATT-LTE-driving-2016.down` | its `.up` |
| `subway-a` | 5.0 | 0.7 | 3.4 | NYC `downlink-3g-no-cross-subway.pps` | NYC `uplink-3g-no-cross-subway.pps` |
| `evdo-driving` | 0.5 | 0.8 | 11.6 | Mahimahi `Verizon-EVDO-driving.down` | its `.up` |

The uplink of `fast-driving` has stretches in which it passes only a few packets a second.

| Set | Source | Credit | Licence |
| --- | --- | --- | --- |
| Mahimahi | github.com/ravinet/mahimahi at ae477d4, `traces/` | Winstein, Sivaraman and Balakrishnan, NSDI 2013; (c) 2013 The Mahimahi Authors | GPL-3.0-or-later |
| Orange | the same repository, pull request 152 (7383095), `traces/orange-traces/` | Joël Roman Ky, Orange 4G at Lannion, 2022 | Offered to that GPL-3.0 repository but not merged; none of its own |
| ALCC | github.com/comnetsAD/ALCC at fc9c627, `channelTraces/` | (c) 2021 comnetsAD | MIT |
| NYC | github.com/Soheil-ab/Cellular-Traces-2018 at 6138081 | Abbasloo et al., "C2TCP", IEEE JSAC 37(4), 2019 | **None stated**; it asks to be cited |

They are test data, and are not in this repository.

## Newer recordings

Nothing has been tuned on these, so they are the ones for the headline. `train-a` is more a test of outages than of waits.

| Pair | Down | Up | Stall, s | From Chorus, `downlink-` and `uplink-` |
| --- | --- | --- | --- | --- |
| `train-a`* | 9.9 | 2.1 | 20.5 | `cellular_hsr_13.pps` |
| `train-b`* | 5.5 | 6.4 | 6.9 | `cellular_hsr_5.pps` |
| `airport` | 4.5 | 20.6 | 0.1 | `cellular_airport.pps` |
| `indoors-weak` | 6.2 | 1.1 | 1.8 | `cellular_home_5.pps` |

## Two paths

In each pair, `-a` and `-b` were recorded at the same time, so give both the same offset. They are coarse. No uplink was recorded, so it is the downlink at a quarter of the rate.

| Pair | What | From | How it was made |
| --- | --- | --- | --- |
| `car1`, `car3` | Two carriers in one car | LEO, from 2023-04-04 13:46:28 and 2023-04-05 15:01:18 | A rate for each second, spread evenly and capped at 24 Mbit/s. Chosen where `-a` is sometimes under 0.5 Mbit/s |
| `walk-out`, `walk-in` | Wi-Fi (`-a`) and cellular on one walk | CNERT `7_2` and `12_2` | The same. Chosen for Wi-Fi that fades |
| `stalls1`, `stalls2` | Two carriers in one car | PAM's pings | Only the stalls are recorded. The rate is a nominal 8 Mbit/s down |

| Set | Source | Credit | Licence |
| --- | --- | --- | --- |
| Chorus | github.com/GreenLv/Chorus at 8e1e26b, `bw_traces/` | (c) 2024 Gerui Lv, Qinghua Wu, Yanmei Liu, Zhenyu Li, Qingyue Tan, Furong Yang, Wentao Chen, Yunfei Ma, Hongyu Guo, Ying Chen, Gaogang Xie | CC BY 4.0 |
| LEO | github.com/Starlink-Project/Satellite-vs-Cellular at 79f9412, `3-Thrpt-Comp/UDP/Downlink/` | That project's authors, 2023 | **None stated** |
| CNERT | github.com/yguruprasad/Multipath-Wireless-Link-Traces at 6c4742d, `Traces/` | Aydin, Fund and Panwar, IEEE INFOCOM CNERT 2023 | **None stated** |
| PAM | github.com/NUWiNS/pam2025-multi-carrier-dataset at 782b712, `datasets/raw_files/ping/` | NUWiNS, PAM 2025 | CC0-1.0 |
