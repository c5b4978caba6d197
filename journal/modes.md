# A safe way to turn Larkwire off

**The problem.** A team that ships a new network stack wants a remote switch for it. An app could only change its interceptor's filter. Then every payment and every position failed, since neither may be left to OkHttp. An app that changed to a plain client instead ran a paid write twice.

**The design.** `set_mode` has three values, and the core knows only one thing about them: whether it may use UDP. `Off` also tells the adapters to leave requests to the app's own stack.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How TCP is forced | The navigator has a setting, under which it makes no QUIC dial and sends no probe. | A new client loses the handles and names that requests share. Pretending that UDP is blocked still sends hellos, which is what the switch is to stop. |
| Open requests at the switch | The link is abandoned, as one behind a policer is. Those that may be repeated also go over TCP. | Closing it makes every open write unknown. Only retiring it leaves reads on a path that is presumably broken. |
| Payments when off | They stay with Larkwire, over TCP. | OkHttp could carry the handle's headers, but cannot see whether its peer is an edge. At any other server the key means nothing. |
| No indexing, and pins that OkHttp lacks | They stay with Larkwire too. | Failing them makes the switch an outage. Handing them over drops a protection without the app's knowledge. |
| Latest values when off | OkHttp sends them, with no number. | Keeping their order needs the server's clock and a queue, which is the part that is being turned off. |
| A client with no TCP | The switch fails with a message. | With a network of the app's own, TCP might open a real socket behind its back. |

The mode is not saved. A stored "off" would outlive the flag that set it.
