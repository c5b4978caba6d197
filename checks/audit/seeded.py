"""Shows that the checker can fail: puts one violation at a time into a copy of a real record."""

import json
import math
from collections.abc import Callable, Iterator
from dataclasses import replace

import rules
from record import DEADLINE, Json, Record, Send

Seed = Callable[[Record], object]

DOUBT = {"key": "k", "request": "POST /h2c/pay", "claimed_at": 0, "pid": 1}
OK = {"status": 200}


def answered(record: Record, kind: str, skip: int = 0) -> Send:
    sends = [send for send in record.sends if send.order.kind == kind and send.answered and send.verdict is None]
    sends = [send for send in sends if send.order.deadline == DEADLINE]
    return [send for send in sends if send.order.phase == "load" and send.order.method != "PUT"][skip]


def run_of(record: Record, kind: str) -> Json:
    name = answered(record, kind).order.send
    return next(run for run in record.runs if run["send"] == name)


def swap_tags(record: Record) -> None:
    headers = run_of(record, "ride")["headers"]
    first = headers.index(["x-tag", "one"])
    headers[first - 1], headers[first] = headers[first], headers[first - 1]


def override_early(record: Record) -> None:
    ride, override = answered(record, "ride"), ["x-http-method-override", "DELETE"]
    ride.order = replace(ride.order, headers=[*ride.order.headers, override])
    for run in record.runs_of[ride.order.call]:
        run["headers"] += [override, rules.EARLY_MARK]


def rob(record: Record) -> None:
    next(send for send in record.sends if send.order.kind == "thief").endings = answered(record, "payment").endings


def refuse_all(record: Record) -> None:
    for send in record.sends:
        send.endings = [{"outcome": "NotProcessed"}]


def forget(record: Record) -> None:
    call = answered(record, "payment").order.call
    for send in record.sends:
        if send.order.call == call and send.order.phase == "sweep":
            send.endings = [{"outcome": "OutcomeUnknown"}]


def ask_after(record: Record, verb: str, ending: Json, phase: str = "sweep") -> None:
    paid = answered(record, "payment")
    record.sends.append(Send(replace(paid.order, verb=verb, send="late", phase=phase), paid.ended, endings=[ending]))


def stay_in_doubt(record: Record) -> None:
    record.facts.update(doubts=[DOUBT], doubts_left=0)
    ask_after(record, "resume", {"outcome": "OutcomeUnknown", "error": "in_doubt"}, "settled")


def inflate(record: Record) -> None:
    for send in record.sends:
        send.ending["compression"] = 0.11


def miss_gap(record: Record) -> None:
    send = answered(record, "ride")
    send.ending.update(outcome="OutcomeUnknown", error="outcome unknown: no answer came before the deadline")
    for start, end in ((-1, 10), (12, send.order.deadline + 1)):
        record.facts["faults"].append({"name": "tunnel", "start": send.began + start, "end": send.began + end})


def dawdle(record: Record) -> None:
    record.facts["marks"] = ["ledger-only"]
    for send in record.sends:
        send.ended += 46


def black_out(record: Record) -> None:
    ride = answered(record, "ride")
    record.facts["faults"].append({"name": "blackout", "start": ride.began})
    ride.ended += 32


def eject(record: Record) -> None:
    faults = [{"name": "slow backend0", "start": 1}]
    record.facts.update(marks=["healthy"], faults=faults, ejections=[[2, 0, "slow"], [2, 1, "slow"]])


def undo_write(record: Record, kind: str = "edit") -> None:
    first, second = answered(record, "ride"), answered(record, "ride", 1)
    run_of(record, "ride")["at"] = second.ended + 1
    for send in first, second:
        send.order = replace(send.order, kind=kind, phone=0)


def cut_upload(record: Record) -> None:
    run_of(record, "post")["body"] = None
    post = answered(record, "post")
    post.order = replace(post.order, headers=[["x-plan", '{"size": 0, "eager": 3}']])


def leave_unfinished(record: Record) -> None:
    del run_of(record, "payment")["finished"]


def blame_another_edge(record: Record) -> None:
    record.facts.update(doubts=[DOUBT], faults=[{"name": "crash edge1", "pid": 2, "start": 0, "end": 1}])


def fail_gateway(
    status: int = 502, listed: bool = True, error: str | None = "gateway_failed:", age: float = 0, **changes: object
) -> Seed:
    """With no argument, a post gets a key, and is rightly left in doubt by its backend's 502."""

    def seed(record: Record) -> None:
        send, run = answered(record, "post"), run_of(record, "post")
        record.facts.update(faults=[], doubts=[DOUBT | {"claimed_at": run["at"] + age}] * listed)
        run["answer"]["status"] = status
        run.update({"key": DOUBT["key"]} | changes)
        if error:
            send.endings = [{"outcome": "OutcomeUnknown", "error": error}]

    return seed


def ask_for_rest(is_first: bool = False, tag: str | None = None) -> Seed:
    def seed(record: Record) -> None:
        run = run_of(record, "tile")
        added = [["range", "bytes=300000-"], ["if-range", tag or dict(run["answer"]["headers"])["etag"]]]
        record.runs.append(run | {"headers": run["headers"] + added, "at": run["at"] + (-99 if is_first else 1)})

    return seed


def end_stream_early(record: Record) -> None:
    send = answered(record, "ride")
    send.ending["body"] = "0"
    for run in record.runs_of[send.order.call]:
        run["whole_events"] = ["0"]
    record.facts["faults"] = [{"name": "restart edge0", "start": send.ended - 14, "end": math.inf}]


def lose_handle(record: Record) -> None:
    answered(record, "payment").endings = [{"outcome": "OutcomeUnknown"}]


def lose_own_keys_handle(record: Record) -> None:
    send = answered(record, "payment")
    send.order = replace(send.order, verb="send", headers=[*send.order.headers, ["idempotency-key", "own"]])
    error = "outcome unknown: the edge answered 503 Service Unavailable: ledger_down"
    send.endings = [{"outcome": "OutcomeUnknown", "error": error}]


def share(control: str = "public, max-age=9", age: float = 0, purged: bool = False, **changes: object) -> Seed:
    """With no argument, a ride becomes a map that is rightly answered with another call's run."""

    def seed(record: Record) -> None:
        send = answered(record, "ride")
        run = next(run for run in record.runs if f"{run['run']:016X}" == dict(send.ending["headers"])["x-run"])
        send.order = replace(send.order, kind="map", call="another")
        for headers in send.ending["headers"], run["answer"]["headers"]:
            headers.append(["cache-control", control])
        run.update(at=send.began - age, **changes)
        if purged:
            record.facts["faults"].append({"name": "purge", "start": send.began - 2, "end": send.began - 1})

    return seed


def undo_position(record: Record) -> None:
    undo_write(record, "position")
    number_positions(record, 1, 2)


def number_positions(record: Record, *numbers: int) -> None:
    for send, number in zip([send for send in record.sends if send.order.kind == "position"], numbers, strict=True):
        record.runs_of[send.order.call][1:] = []
        record.runs_of[send.order.call][0]["headers"].append(["larkwire-order", str(number)])


def repeat_number(record: Record) -> None:
    for at, send in enumerate([answered(record, "ride"), answered(record, "ride", 1)]):
        send.order = replace(send.order, kind="position", phone=0)
        record.runs_of[send.order.call][0]["at"] = at
    number_positions(record, 7, 7)


def replace_newest(record: Record) -> None:
    send = answered(record, "ride")
    send.order = replace(send.order, kind="position")
    send.endings = [{"outcome": "NotProcessed", "error": "a newer one has replaced it"}]


def exceed_rate(record: Record) -> None:
    record.facts["setup"]["rate_limit"] = 1
    record.runs += [run_of(record, "post")] * 36


def settle(doubts: list[Json], ending: Json | None = None) -> Seed:
    def seed(record: Record) -> None:
        record.facts["setup"]["settles"] = True
        record.facts["doubts"] = doubts
        if ending:
            ask_after(record, "resume", ending)

    return seed


def offer(*numbers: int, owner: str = "/a", exits: tuple[int, ...] = (), delay: float = 0) -> Seed:
    """With 10, 11, 12 and no more, a subscription is right."""
    events = [{"id": str(n), "event": "offer", "data": f"{owner}\n{n}", "at": n / 10 + delay} for n in numbers]
    seen = {"target": "/a", "events": events, "exits": exits, "lives": [[0, 1], [1.15, 9]]}
    return lambda record: record.facts.update(subscriptions=[seen])


def store(*reports: Json, runs: int = 1, is_late: bool = False) -> Seed:
    """With one report of 200, two entries of an outbox are right."""

    def seed(record: Record) -> None:
        for at in (2, 1 if is_late else 3):
            order = replace(answered(record, "post").order, kind="entry", call=f"entry{at}", phone=0)
            record.sends.append(Send(order, 0, endings=[{"outcome": "Stored", "reports": reports}]))
            record.runs += [{"call": order.call, "send": "", "refused": False, "at": at, "answer": OK}] * runs

    return seed


def trespass(is_hit: bool) -> Seed:
    def seed(record: Record) -> None:
        send = answered(record, "ride")
        send.order = replace(send.order, kind="stranger", call="another" if is_hit else send.order.call)
        if not is_hit:
            send.endings = [{"outcome": "Response", "status": 401}]

    return seed


def visit(*owners: str, status: int = 200) -> Seed:
    """With "fleet" alone, a partner is rightly let in."""

    def seed(record: Record) -> None:
        send = answered(record, "ride")
        for run in record.runs_of[send.order.call]:
            run["headers"] += [["x-partner", owner] for owner in owners]
        send.order = replace(send.order, target="/h2c/maps/partners/1")
        send.ending["status"] = status

    return seed


def download(**changes: object) -> Seed:
    def seed(record: Record) -> None:
        send = answered(record, "tile")
        file = ["x-file", '{"seconds": 0, "serves_ranges": true}']
        send.order = replace(send.order, kind="download", headers=[*send.order.headers, file])
        send.ending.update(changes)

    return seed


def drawn_payment(record: Record) -> Send:
    firsts = (sends[0] for sends in record.payments.values())
    return next(send for send in firsts if rules.has_drawn_key(send) and rules.is_patient(send))


def under(name: str, seed: Seed, end: float = math.inf) -> Seed:
    """The scene's only fault began before every request."""

    def both(record: Record) -> None:
        record.facts["faults"] = [{"name": name, "start": 0, "end": end}]
        for send in record.sends:  # So that the fault alone breaks no rule.
            send.ending["head_seconds"] = 2 if send.order.kind == "tile" else 1
        seed(record)

    return both


def fail_payment(error: str = "") -> Seed:
    return lambda record: drawn_payment(record).ending.update(outcome="NotProcessed", error=error)


def refuse_tile(record: Record) -> None:
    answered(record, "tile").endings = [{"outcome": "NotProcessed", "head_seconds": 19}]


def put_tiles_first(record: Record) -> None:
    for send in record.sends:
        if send.order.kind == "ride":
            send.ending["head_seconds"] = 3


def peak(name: str) -> Seed:
    return lambda record: record.facts["peaks"].update({name: 1e12})


SEEDS: list[tuple[rules.Rule, str, Seed]] = [
    (rules.exact_requests, "a range in a first attempt", ask_for_rest(is_first=True)),
    (rules.exact_requests, "the rest of another version", ask_for_rest(tag='"other"')),
    (rules.exact_requests, "two headers swapped", swap_tags),
    (rules.exact_requests, "a secret forwarded", lambda r: run_of(r, "ride")["headers"].append(["larkwire-x", "1"])),
    (rules.exact_requests, "no rewrite", lambda r: r.facts["setup"].update(gateway=True)),
    (rules.exact_requests, "an early write", lambda r: run_of(r, "post")["headers"].append(rules.EARLY_MARK)),
    (rules.exact_requests, "an early read that names another method", override_early),
    (rules.exact_requests, "another host", lambda r: run_of(r, "ride").update(host="127.0.0.1")),
    (rules.exact_requests, "another body", lambda r: run_of(r, "post").update(body="0")),
    (rules.exact_responses, "a spliced body", lambda r: answered(r, "tile").ending.update(body="0")),
    (rules.exact_responses, "a header lost", lambda r: answered(r, "tile").ending["headers"].remove(["x-empty", ""])),
    (rules.exact_responses, "another's", lambda r: answered(r, "ride").ending.update(answered(r, "ride", 1).ending)),
    (rules.exact_responses, "a cut body", lambda r: [run.update(broken=True) for run in r.runs]),
    (rules.exact_responses, "a stream ends in the first half of a drain", end_stream_early),
    (rules.cache_is_true, "not shareable", share("max-age=9")),
    (rules.cache_is_true, "stale", share(age=11)),
    (rules.cache_is_true, "purged", share(age=3, purged=True)),
    (rules.cache_is_true, "a cut body", share(broken=True)),
    (rules.cache_is_true, "another URL", share(target="/other")),
    (rules.cache_is_true, "another language", share(headers=[["accept-language", "fr"]])),
    (rules.exact_responses, "a route's header is missing", lambda r: r.facts["setup"].update(guards=True)),
    (rules.exact_responses, "two versions joined", download(body="0")),
    (rules.guards_hold, "a stranger's request ran", trespass(is_hit=False)),
    (rules.guards_hold, "a hit for a stranger", trespass(is_hit=True)),
    (rules.guards_hold, "a partner is refused", visit("fleet", status=401)),
    (rules.guards_hold, "a partner's own claim is passed on", visit("boss", "fleet")),
    (rules.guards_hold, "a partner is not named", visit()),
    (rules.right_caller, "a replay to a thief", rob),
    (rules.one_ending, "no ending", lambda r: answered(r, "ride").endings.clear()),
    (rules.one_ending, "two responses", lambda r: answered(r, "ride").endings.append({})),
    (rules.not_processed_is_true, "it ran", lambda r: answered(r, "post").ending.update(outcome="NotProcessed")),
    (rules.not_processed_is_true, "it had run", lambda r: ask_after(r, "resume", {"outcome": "NotProcessed"})),
    (rules.payments_once, "under two keys", lambda r: r.runs.append(run_of(r, "payment") | {"key": "steered"})),
    (rules.payments_once, "a key twice", lambda r: r.runs.append(run_of(r, "payment") | {"call": "other"})),
    (rules.resumable, "no handle", lose_handle),
    (rules.resumable, "no handle for an own key that ran before it was turned away", lose_own_keys_handle),
    (rules.posts_once, "a hedged POST", lambda r: r.runs.append(run_of(r, "post"))),
    (rules.writes_keep_order, "a write undone", undo_write),
    (rules.latest_values, "an older value last", undo_position),
    (rules.latest_values, "the newest replaced", replace_newest),
    (rules.latest_values, "a number twice", repeat_number),
    (rules.rate_limits, "37 writes", exceed_rate),
    (rules.whole_uploads, "an upload cut", cut_upload),
    (rules.completed_is_true, "a handler stopped", leave_unfinished),
    (rules.replays, "a payment forgotten", forget),
    (rules.other_shards_keep, "a payment forgotten", under("region is lost", forget)),
    (rules.absent_is_true, "it ran", lambda r: ask_after(r, "status", {"outcome": "StatusAbsent"})),
    (rules.doubts_settle, "a doubt stays", stay_in_doubt),
    (rules.payments_settle, "a doubt", settle([DOUBT])),
    (rules.payments_settle, "no receipt", settle([], {"outcome": "OutcomeUnknown"})),
    (rules.offers_arrive, "one lost", offer(10, 12)),
    (rules.offers_arrive, "one twice", offer(10, 11, 11, 12)),
    (rules.offers_arrive, "two swapped", offer(11, 10, 12)),
    (rules.offers_arrive, "another's", offer(10, 11, 12, owner="/b")),
    (rules.offers_arrive, "it stalls", offer(10, 11)),
    (rules.offers_arrive, "it ends", offer(10, 11, 12, exits=(1,))),
    (rules.offers_are_prompt, "6 s", offer(10, 11, 12, delay=6)),
    (rules.outboxes_empty, "one lost", store(OK, runs=0)),
    (rules.outboxes_empty, "one twice", store(OK, runs=2)),
    (rules.outboxes_empty, "no report", store()),
    (rules.outboxes_empty, "two reports that differ", store(OK, {"outcome": "refused"})),
    (rules.outboxes_empty, "out of order", store(OK, is_late=True)),
    (rules.no_needless_doubt, "a doubt", lambda r: r.facts.update(doubts=[DOUBT])),
    (rules.doubts_have_causes, "another edge's fault", blame_another_edge),
    *(
        (rule, name, seed)
        for rule in (rules.no_needless_doubt, rules.doubts_have_causes, rules.nothing_fails)
        for name, seed in (
            ("a doubt after 500", fail_gateway(500)),
            ("a doubt after 503", fail_gateway(503)),
            ("another key's 502", fail_gateway(key="other")),
            ("an earlier claim's 502", fail_gateway(age=2)),
        )
    ),
    (rules.nothing_fails, "another request's 502", fail_gateway(send="other")),
    (rules.nothing_fails, "a timeout beside a 502", fail_gateway(error="timed out")),
    (rules.nothing_fails, "a doubt that is not listed", fail_gateway(listed=False)),
    (rules.gateways_leave_doubt, "no doubt after 502", fail_gateway(listed=False)),
    (rules.gateways_leave_doubt, "no doubt after 504", fail_gateway(504, listed=False)),
    (rules.gateways_leave_doubt, "a 502 as the result", fail_gateway(error=None)),
    *((rules.bounds, name, peak(name)) for name in ("blocked_streams_peak", "decoder_peak_bytes", "resident")),
    (rules.compression, "11%", inflate),
    (rules.quiet_logs, "a token", lambda r: r.facts["leaked"].update(edge0=True)),
    (rules.survival, "a panic", lambda r: r.facts["crashed"].update(edge0=True)),
    (rules.some_are_answered, "all are refused", refuse_all),
    (rules.features_are_used, "no hit", lambda r: r.facts["setup"].update(cache=True)),
    (rules.features_are_used, "no range", download()),
    (rules.features_are_used, "no stranger", lambda r: r.facts["setup"].update(guards=True)),
    (rules.features_are_used, "no edge was full", under("starve", lambda _: None)),
    (rules.deadlines, "2 s late", lambda r: answered(r, "ride").ending.update(head_seconds=32)),
    (rules.deadlines, "a late POST", lambda r: answered(r, "post").ending.update(head_seconds=60)),
    (rules.silence_limit, "32 s", black_out),
    (rules.ejections, "a healthy backend", eject),
    (rules.nothing_fails, "a ride fails", lambda r: answered(r, "ride").ending.update(outcome="OutcomeUnknown")),
    (rules.nothing_fails, "a deadline passes, with 2 s between tunnels", miss_gap),
    (rules.payments_resume, "46 s", dawdle),
    (rules.downloads_go_on, "one breaks off", download(outcome="OutcomeUnknown")),
    (rules.tiles_give_way, "a payment fails", under("starve", fail_payment())),
    (rules.tiles_give_way, "a tile is refused after 19 s", under("starve", refuse_tile)),
    (rules.tiles_give_way, "rides wait longer than tiles", under("starve", put_tiles_first)),
    (rules.regions_stand_in, "a drawn key fails", under("region is lost", fail_payment())),
    (rules.regions_stand_in, "a new key is refused", under("replace the region", fail_payment("may_be_lost"), end=1)),
]


def seeded_violations(record: Record) -> Iterator[str | None]:
    """Each violation that is put into the record adds to what its rule finds."""
    calls = {send.order.call for send in record.sends[2000:2600]}
    part = [send for send in record.sends if send.order.call in calls]
    runs = [run for run in record.runs if run["call"] in calls]
    text = json.dumps([[send.endings for send in part], runs, record.facts | {"doubts": [], "waits": []}])

    def copy() -> Record:
        endings, runs, facts = json.loads(text)
        return Record([replace(send, endings=own) for send, own in zip(part, endings, strict=True)], runs, facts)

    for rule, name, seed in SEEDS:
        seed(doctored := copy())
        caught = len(list(filter(None, rule(doctored)))) > len(list(filter(None, rule(copy()))))
        yield rules.unless(caught, f"{rule.__name__} missed: {name}")
    for rule in {*rules.CORRECTNESS, *rules.TIMING} - {rule for rule, _, _ in SEEDS}:
        yield f"{rule.__name__} has no seeded violation"
