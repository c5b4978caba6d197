"""The checker. A rule yields one item for each case that it judges: None, or what is wrong."""

import json
import math
import re
import statistics
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise, zip_longest

import guards
from record import DEADLINE, Fields, Json, Order, Record, Send
from system import EDGES, FRAME_OPTIONS, HIDDEN, REWRITE

Cases = Iterator[str | None]
Rule = Callable[[Record], Cases]

MIB = 1 << 20
# What an edge takes beside its account: the program's own data, stacks, the ledger's cache and the allocator's slack.
OVERHEAD = 32 * MIB
# A body of this size leaves with its head.
PACKET_BYTES = 1000
# For this long after an app wakes, its connections end no request, so as to read what has arrived.
WAKING_SECONDS = 2
# A connection is promised to work again this long after an outage.
RECOVERY_SECONDS = 1.5
STORED_BYTES = 64 << 10
DRAIN_SECONDS = 30
OFFERS_A_SECOND = 10
# The longest that a payment takes from its claim to its record, with no fault, and a second for the rounding of `list`.
PAYMENT_SECONDS = 4
FRAMING = {"content-length", "transfer-encoding", "connection"}
EARLY_MARK = ["early-data", "1"]
ADDED_TO_REQUESTS = FRAMING | {"host", "expect", "via", "x-forwarded-for", "x-forwarded-proto", "x-forwarded-host"}
ADDED_TO_RESPONSES = FRAMING | {"date", "alt-svc"}
ADDED_BY_CACHES = {"age", "cache-status"}
# Under these marks, no request but a payment may fail.
SPARES_READS = {"calm", "ledger-only", "one-shard-lost"}


def unless(right: object, wrong: object) -> str | None:
    return None if right else str(wrong)


def without(fields: Fields, names: set[str]) -> Fields:
    return [field for field in fields if field[0] not in names]


def has_head_of(record: Record, send: Send, run: Json) -> bool:
    added = ADDED_TO_RESPONSES | (ADDED_BY_CACHES if record.facts["setup"]["cache"] else set())
    got = [field for field in without(send.ending["headers"], added) if "larkwire-" not in field[0]]
    wanted = without(run["answer"]["headers"], FRAMING)
    if record.facts["setup"]["guards"]:
        if got.count(FRAME_OPTIONS) != 1:
            return False
        got, wanted = [field for field in got if field != FRAME_OPTIONS], without(wanted, {HIDDEN})
    if record.facts["setup"]["gateway"] and send.order.kind == "map":
        return send.ending["status"] == run["answer"]["status"] and is_coded_rightly(send, got, wanted)
    return bool(send.ending["status"] == run["answer"]["status"] and got == wanted)


def is_coded_rightly(send: Send, got: Fields, sent: Fields) -> bool:
    """Only a phone that accepts gzip gets it, and then with a weak tag, and with `vary` saying so."""
    varies = {name.strip() for field, value in got if field == "vary" for name in value.split(",")}
    if is_coded := ["content-encoding", "gzip"] in got:
        if "accept-encoding" not in varies or "accept-encoding" not in dict(send.order.headers):
            return False
        sent = [[name, f"W/{value}" if name == "etag" else value] for name, value in sent]
    changed = {"vary", "content-encoding"} if is_coded else {"vary"}
    return "accept-language" in varies and without(got, changed) == without(sent, changed)


def target_at_backend(record: Record, order: Order) -> str:
    return REWRITE * bool(record.facts["setup"]["gateway"]) + order.target


def is_from_backend(send: Send) -> bool:
    status = send.ending.get("status")
    return status is not None and (send.verdict in (None, "replayed") or status == 401)


def is_unfinished(run: Json) -> bool:
    """The backend gave the edge no clean end."""
    return bool(run["broken"] or run["unframed"])


def exact_requests(record: Record) -> Cases:
    """A backend gets the method, host, target, headers in order and body that a phone sent."""
    orders = {send.order.send: send.order for send in record.sends}
    for run in record.runs:
        if not (order := orders.get(run["send"])):
            yield f"nobody sent {run['send']}"
            continue
        sent = without(order.headers, {"x-real-ip", "idempotency-key", "host"})
        got = without(run["headers"], ADDED_TO_REQUESTS | {"idempotency-key"})
        if run["key"]:
            got = without(got, {"larkwire-payment", "larkwire-attempt"})
        if record.facts["setup"]["guards"]:  # `guards_hold` judges these.
            sent, got = without(sent, guards.CLAIMS), without(got, guards.CLAIMS)
        if order.kind == "position":  # The client numbers a latest value.
            got = without(got, {"larkwire-order"})
        is_read = order.method in ("GET", "HEAD") and not any("method" in name for name, _ in sent)
        may_go_early = is_read and not order.size and not run["key"]
        if may_go_early and EARLY_MARK in got:
            got.remove(EARLY_MARK)
        if is_read and asks_for_the_rest(record, run):
            got = without(got, {"range", "if-range"})
        if order.kind == "map":  # The cache may ask whether what it has still holds.
            got = without(got, {"if-none-match"})
        if record.facts["setup"]["gateway"]:
            sent.append(["x-asked-for", order.target])
            if order.kind == "map":  # The cache fetches one plain body for all codings.
                sent, got = without(sent, {"accept-encoding"}), without(got, {"accept-encoding"})
        if order.kind == "entry" and run["refused"]:  # Its sender had a stale token.
            sent, got = without(sent, {"authorization"}), without(got, {"authorization"})
        key = dict(order.headers).get("idempotency-key", run["key"] or "").strip('"')
        wanted = (
            order.method,
            dict(order.headers).get("host", "localhost"),
            target_at_backend(record, order),
            order.body,
            key,
        )
        found = (run["method"], run["host"], run["target"], run["body"] or order.body, (run["key"] or "").strip('"'))
        changes = [(a, b) for a, b in zip_longest([*wanted, *sent], [*found, *got]) if a != b]
        yield unless(not changes, f"{order.send} reached a backend changed: {changes[:1]}")


def asks_for_the_rest(record: Record, run: Json) -> bool:
    """It asks for the end of the response that an earlier run of its send began, under that response's tag."""
    headers = dict(run["headers"])
    earlier = [it for it in record.runs_of[run["call"]] if it["send"] == run["send"] and it["at"] < run["at"]]
    tags = {dict(it["answer"]["headers"])["etag"] for it in earlier}
    return bool(re.fullmatch(r"bytes=\d+-", headers.get("range", ""))) and headers.get("if-range") in tags


def exact_responses(record: Record) -> Cases:
    """A response is the status, headers in order and whole body of one run of its own call: no splice, no cut."""
    for send in filter(is_from_backend, record.sends):
        if send.order.kind in ("map", "stranger"):
            continue
        runs = [run for run in record.runs_of[send.order.call] if has_head_of(record, send, run)]
        if send.verdict is None:
            runs = [run for run in runs if run["send"] == send.order.send]
        if send.outcome == "Response":
            # A backend that settles has saved its whole response, even if the first sending of it broke off.
            given = [run for run in runs if not run["broken"] or "saved" in run]
            whole = [run for run in given if run["answer"]["body"] == send.ending["body"]]
            runs = whole or [run for run in runs if was_told_to_move(record, send, run)]
        yield unless(runs, send)


def was_told_to_move(record: Record, send: Send, run: Json) -> bool:
    """It is an event stream that ended after a whole event, during a take-over or in the last half of a drain."""
    faults = record.faults("take-over", "spoilt-take-over")
    is_near = any(fault["start"] < send.ended < fault["start"] + 20 for fault in faults)
    is_near |= any(it["start"] + DRAIN_SECONDS / 2 < send.ended < it["end"] for it in record.faults("restart edge"))
    return is_near and send.ending["body"] in run.get("whole_events", [])


def cache_is_true(record: Record) -> Cases:
    """A map is one whole run for its URL and language. Another call's run was shareable, fresh and not purged."""
    runs, purges = {f"{run['run']:016X}": run for run in record.runs}, record.faults("purge")
    for send in filter(is_from_backend, record.sends):
        if send.order.kind != "map":
            continue
        run = runs.get(dict(send.ending["headers"]).get("x-run", ""))
        if not run or not has_head_of(record, send, run):
            yield f"no backend gave the head of {send}"
        elif send.outcome == "Response" and (run["broken"] or run["answer"]["body"] != send.ending["body"]):
            yield f"no backend gave the body of {send}"
        elif (run["target"], language(run["headers"])) != (
            target_at_backend(record, send.order),
            language(send.order.headers),
        ):
            yield f"another URL's or language's response went to {send}"
        elif run["call"] == send.order.call:
            yield None
        elif not re.search("public|s-maxage", control := dict(run["answer"]["headers"])["cache-control"]):
            yield f"another caller's response went to {send}"
        elif any(run["at"] < purge["start"] and purge["end"] < send.began for purge in purges):
            yield f"a purged response went to {send}"
        else:
            # Ages are in whole seconds.
            stale = send.began - run["at"] - sum(map(int, re.findall(r"\d+", control)))
            yield unless(stale <= 1, f"a response that was {stale:.1f} s too old went to {send}")


def language(headers: Fields) -> str | None:
    return dict(headers).get("accept-language")


def guards_hold(record: Record) -> Cases:
    """A stranger reaches neither a backend nor the cache. A visitor is let in, and passes only for who he is."""
    for send in record.sends:
        runs, status = record.runs_of[send.order.call], send.ending.get("status")
        if send.order.kind == "stranger":
            has_map = "x-run" in dict(send.ending.get("headers", [])) or (status and status < 400)
            yield unless(not runs and not has_map, f"{send.order.target} was opened to {send}")
        elif area := guards.area_of(send.order.target):
            yield unless(status not in (400, 401, 403, 404, 405), f"{send.order.target} was closed to {send}")
            for run in runs:
                told = [field for field in run["headers"] if field[0] in guards.CLAIMS]
                yield unless(told == guards.VERIFIED.get(area, []), f"a backend was told {told} of {send}")


def right_caller(record: Record) -> Cases:
    """Another user with the same key, or another request under it, gets nothing of the first one's response."""
    for send in record.sends:
        if send.order.kind == "thief":
            marked = "etag" in dict(send.ending.get("headers", [])) or send.verdict == "replayed"
            own = record.runs_of[send.order.call]
            yield unless(not marked or any(has_head_of(record, send, run) for run in own), send)


def one_ending(record: Record) -> Cases:
    """Each request ends, and only once."""
    for send in record.sends:
        yield unless(len(send.endings) == 1, f"{len(send.endings)} endings for {send}")


def not_processed_is_true(record: Record) -> Cases:
    """What is reported as not processed never runs, and a resumed payment that ran is never reported so."""
    for send in record.sends:
        if send.outcome == "NotProcessed" or (
            send.outcome == "Response" and send.verdict in ("invalid", "unavailable")
        ):
            earlier = send.order.verb == "resume"
            runs = record.effects(send.order.call)
            yield unless(
                not any(run["send"] == send.order.send or (earlier and run["at"] < send.began) for run in runs), send
            )


def payments_once(record: Record) -> Cases:
    """A payment runs at most once, under one key or several, and so does a key."""
    for call in record.payments:
        runs = record.effects(call)
        yield unless(len(runs) <= 1, f"{call} ran as {[(run['send'], run['key']) for run in runs]}")
    keys = Counter(run["key"].strip('"') for run in record.runs if run["key"] and not run["refused"])
    yield from (f"the key {key} ran {count} times" for key, count in keys.items() if count > 1)


def resumable(record: Record) -> Cases:
    """A payment whose outcome is unknown comes with a handle, unless the app's own key was turned away."""
    for send in record.sends:
        if send.order.kind == "payment" and send.outcome == "OutcomeUnknown":
            yield unless("handle" in send.ending or is_own_key_turned_away(record, send), send)


def is_own_key_turned_away(record: Record, send: Send) -> bool:
    """Such a call ends as unknown only because an earlier one may have paid, and the app resumes it by that key."""
    has_own_key = send.order.verb == "send" and "idempotency-key" in dict(send.order.headers)
    is_refused = "the edge answered 503 Service Unavailable: ledger_down" in send.ending.get("error", "")
    return has_own_key and is_refused and all(run["send"] != send.order.send for run in record.runs_of[send.order.call])


def posts_once(record: Record) -> Cases:
    """A write with no key is neither retried nor hedged."""
    for send in record.sends:
        if send.order.kind in ("post", "edit", "position") or (send.order.kind == "launch" and send.order.size):
            yield unless(len(record.effects(send.order.call)) <= 1, send)


def writes_keep_order(record: Record) -> Cases:
    """A write that was confirmed does not run after a later one of the same phone."""
    latest: dict[int, float] = {}
    for send in record.sends:
        if send.order.kind == "edit" and "status" in send.ending and is_from_backend(send):
            times = [run["at"] for run in record.effects(send.order.call)]
            earlier, latest[send.order.phone] = latest.get(send.order.phone, 0), max(times, default=0)
            yield unless(earlier <= latest[send.order.phone], f"an earlier write has undone {send}")


def latest_values(record: Record) -> Cases:
    """Positions that were answered ran in their order, only a newer one replaces one, and it has a greater number."""
    positions = [send for send in record.sends if send.order.kind == "position"]
    for phone in {send.order.phone for send in positions}:
        own, ran = [send for send in positions if send.order.phone == phone], 0.0
        for send, newer in zip_longest(own, own[1:]):
            if send.replaced:
                yield unless(newer and newer.began <= send.ended, f"nothing newer had come for {send}")
            elif is_from_backend(send):
                times = [run["at"] for run in record.effects(send.order.call)]
                yield unless(times and min(times) >= ran, f"an older value ran after {send}")
                ran = max([ran, *times])
        runs = (run for send in own for run in record.runs_of[send.order.call])
        numbers = [(int(dict(run["headers"]).get("larkwire-order", 0)), run["send"]) for run in runs]
        for (older, _), (number, name) in pairwise(numbers):
            yield unless(number > older, f"{name} has the number {number}, after {older}")


def rate_limits(record: Record) -> Cases:
    """In no 10 s do more writes of a route run than its limits at all edges allow."""
    if rate := record.facts["setup"]["rate_limit"] * EDGES:
        lifted = min((fault["start"] for fault in record.faults("lift")), default=math.inf)
        writes = [run for run in record.runs if run["method"] != "GET" and run["at"] < lifted]
        counts = Counter((run["target"].split("/")[1], "/pay" in run["target"], run["at"] // 10) for run in writes)
        # A second's worth may come at once, and another may have been on its way.
        yield from (unless(count <= 12 * rate, f"{count} writes ran in {span}") for span, count in counts.items())


def whole_uploads(record: Record) -> Cases:
    """A backend that answers with a success, and reads on, gets the whole body if the phone got the whole answer."""
    for send in record.sends:
        if send.answered and send.order.plan.eager == 3:
            yield unless(any(run["body"] for run in record.effects(send.order.call)), send)


def completed_is_true(record: Record) -> Cases:
    """Only an operator calls a payment completed whose handler did not reach the end of its response."""
    if "hasty" not in record.facts["marks"]:
        for call, sends in record.payments.items():
            told = [send for send in sends if send.called_completed or send.verdict == "replayed"]
            if told and told[0].order.phase != "settled":
                yield unless(any("finished" in run for run in record.effects(call)), told[0])


def replays(record: Record) -> Cases:
    """After all faults, each answered payment is replayed: to a handle with a new token, or to its key respelled."""
    if "forgetful" in record.facts["marks"] or record.facts["stopped_by"]:
        return
    for sends in record.payments.values():
        if any(send.answered and send.order.phase == "load" for send in sends):
            yield is_replayed(sends)


def is_replayed(sends: list[Send]) -> str | None:
    asked = [send for send in sends if send.order.phase == "sweep" and send.order.verb != "status"]
    too_large = sends[0].order.plan.size > STORED_BYTES
    right = asked and (asked[-1].answered or (too_large and asked[-1].called_completed))
    return unless(right, (asked or sends)[-1])


def other_shards_keep(record: Record) -> Cases:
    """A payment that began after a region's loss, and so ran on another shard or on the new one, is replayed."""
    if not record.facts["stopped_by"]:
        for loss in record.faults("region is lost"):
            for sends in record.payments.values():
                if sends[0].began > loss["start"] and any(it.answered and it.order.phase == "load" for it in sends):
                    yield is_replayed(sends)


def absent_is_true(record: Record) -> Cases:
    """A status query never calls a payment absent that has run."""
    for send in record.sends:
        if send.order.verb == "status":
            ran = any(run["at"] < send.began for run in record.effects(send.order.call))
            yield unless(not (ran and send.outcome == "StatusAbsent"), send)


def doubts_settle(record: Record) -> Cases:
    """Once the operator has reconciled the backends' records, no payment is left in doubt."""
    if record.facts.get("doubts"):
        yield unless(not record.facts["doubts_left"], f"{record.facts['doubts_left']} are still listed")
        for call, sends in record.payments.items():
            # One that is freed, runs and breaks off is in doubt anew.
            late = {send.order.send for send in sends if send.order.phase == "settled"}
            anew = any(is_unfinished(run) and run["send"] in late for run in record.effects(call))
            if sends[-1].order.phase == "settled" and not anew:
                yield unless("in_doubt" not in sends[-1].ending.get("error", ""), sends[-1])


def payments_settle(record: Record) -> Cases:
    """Under `settle_path` no doubt is left for an operator, and each payment that ran and is asked for has its receipt."""
    if record.facts["setup"]["settles"] and not record.facts["stopped_by"]:
        yield unless(not record.facts["doubts"], f"{len(record.facts['doubts'])} are in doubt")
        for call, sends in record.payments.items():
            asked = [send for send in sends if send.order.phase == "sweep" and send.order.verb != "status"]
            if asked and record.effects(call):
                yield unless(asked[-1].answered, asked[-1])


def offers_arrive(record: Record) -> Cases:
    """A subscription gives each of its own mailbox's offers once and in order, and ends only when its app is killed."""
    for seen in record.facts["subscriptions"]:
        target, events = seen["target"], seen["events"]
        owner = REWRITE * record.facts["setup"]["gateway"] + target
        yield unless(not seen["exits"], f"the subscription to {target} exited with {seen['exits']}")
        for number, event in enumerate(events, int(events[0]["id"]) if events else 0):
            found = event["id"], event["event"], event["data"]
            yield unless(found == (str(number), "offer", f"{owner}\n{number}"), f"{target} gave {event} for {number}")
        # The app's last launch comes after all faults.
        has_caught_up = events and made_at(events[-1]) > seen["lives"][-1][0]
        yield unless(has_caught_up, f"{target} stopped at {events[-1:]}")


def made_at(offer: Json) -> float:
    return int(offer["id"]) / OFFERS_A_SECOND


def offers_are_prompt(record: Record) -> Cases:
    """Restarts and take-overs hold no offer up for 5 s, counted from its app's launch if that came later."""
    if "calm" in record.facts["marks"]:
        for seen in record.facts["subscriptions"]:
            for event in seen["events"]:
                due = max(made_at(event), *(began for began, _ in seen["lives"] if began < event["at"]))
                late = event["at"] - due
                yield None if late < 5 else f"{late:.1f} s for {event}. {record.cpu_between(due, event['at'])}"


def outboxes_empty(record: Record) -> Cases:
    """Each stored entry runs once, after the one before it, and every report of it has that run's status."""
    latest: dict[int, float] = {}
    for send in record.sends:
        if send.order.kind == "entry":
            runs, reports = record.effects(send.order.call), send.ending.get("reports", [])
            if len(runs) != 1:
                yield f"{send} ran {len(runs)} times, and was reported as {reports}"
            elif {report.get("status") for report in reports} != {runs[0]["answer"]["status"]}:
                yield f"{send} was reported as {reports}"
            else:
                earlier, latest[send.order.phone] = latest.get(send.order.phone, 0), runs[0]["at"]
                yield unless(earlier < runs[0]["at"], f"{send} ran before an earlier entry")


def no_needless_doubt(record: Record) -> Cases:
    """Restarts, an upgrade and faults of the ledger leave no payment in doubt. Only its own 502 or 504 does."""
    if {"calm", "ledger-only"} & set(record.facts["marks"]):
        needless = [doubt for doubt in record.facts["doubts"] if not gateway_failure(record, doubt)]
        yield unless(not needless, f"{len(needless)} in doubt")


def gateway_failure(record: Record, doubt: Json) -> Json | None:
    """The run of that very claim, if it answered 502 or 504."""
    run = record.gateway_failures.get(doubt["key"])
    return run if run and run["at"] > doubt["claimed_at"] - 1 else None


def gateways_leave_doubt(record: Record) -> Cases:
    """A key whose run answered 502 or 504 is in doubt, and that is no phone's result."""
    if {"forgetful", "hasty"} & set(record.facts["marks"]) or record.facts["stopped_by"]:
        return
    listed = {doubt["key"] for doubt in record.facts["doubts"]}
    for key, run in record.gateway_failures.items():
        sends = (send for send in record.sends if send.order.call == run["call"] and send.order.phase != "settled")
        told = next((send for send in sends if send.answered), None)
        yield unless(key in listed and not told, told or f"{key} is not in doubt")


def is_told_of_a_gateway_failure(record: Record, send: Send) -> bool:
    """An edge told it of the doubt that its own run's 502 or 504 left."""
    if send.outcome != "OutcomeUnknown" or not re.search("gateway_failed:|in_doubt:", send.ending.get("error", "")):
        return False
    runs = (gateway_failure(record, doubt) for doubt in record.facts["doubts"])
    return any(run and run["send"] == send.order.send for run in runs)


def doubts_have_causes(record: Record) -> Cases:
    """Each doubt's response broke off or was 502 or 504, or a fault struck its edge, its backend or the way there."""
    if "forgetful" in record.facts["marks"]:
        return
    for doubt in record.facts["doubts"]:
        start, end, faults = doubt["claimed_at"] - 1, doubt["claimed_at"] + PAYMENT_SECONDS, []
        for fault in record.facts["faults"]:
            if fault["start"] < end and fault["end"] > start:
                # Any fault may hold a payment up, until one that harms it.
                end = max(end, fault["end"] + PAYMENT_SECONDS)
                faults.append(fault)
        runs = (run for run in record.runs if run["key"] in (doubt["key"], f'"{doubt["key"]}"'))
        run = next((run for run in runs if start < run["at"] < end and (run["broken"] or not run["refused"])), None)
        is_harmed = any(harms(fault, doubt, run) for fault in faults)
        has_cause = is_harmed or (run and (is_unfinished(run) or run is gateway_failure(record, doubt)))
        yield unless(has_cause, f"{doubt['key']}, claimed at {doubt['claimed_at']}")


def harms(fault: Json, doubt: Json, run: Json | None) -> bool:
    verb, _, victim = fault["name"].partition(" ")
    if victim.startswith("edge"):
        return verb in ("kill", "crash", "pause") and fault["pid"] == doubt["pid"]
    if victim.startswith("backend"):
        # Over HTTP/1.1, a backend that closes its port resets the connections that it has not yet accepted.
        is_harmless = verb == "restart" and (run or "/h2c/" in doubt["request"])
        return not is_harmless and (not run or run["backend"] == victim)
    return bool(verb == "middlebox")


def bounds(record: Record) -> Cases:
    """Blocked streams, a decoder's memory, the account and the resident memory keep to the edge's settings."""
    setup, peaks = record.facts["setup"], record.facts["peaks"]
    for name, limit in {
        "blocked_streams_peak": setup["blocked_streams"],
        "decoder_peak_bytes": setup["connection_mib"] * MIB,
        "charged": setup["memory_mib"] * MIB,
        "resident": setup["memory_mib"] * MIB + OVERHEAD,
    }.items():
        yield unless(peaks.get(name, limit + 1) <= limit, f"{name} was {peaks.get(name)}, and may be {limit}")


def compression(record: Record) -> Cases:
    """At 5% loss the median request's headers shrink to under a tenth."""
    if "compression" in record.facts["marks"]:
        median = median_compression(record)
        yield unless(median < 0.1, f"the median is {median:.1%}")


def median_compression(record: Record) -> float:
    return float(statistics.median([s.ending["compression"] for s in record.sends if "compression" in s.ending] or [1]))


def quiet_logs(record: Record) -> Cases:
    """The edges' logs hold no credential or query."""
    yield from (unless(not leaked, name) for name, leaked in record.facts["leaked"].items())


def survival(record: Record) -> Cases:
    """No process panics or ends unasked, and the system recovers from each fault by itself."""
    yield from (unless(not crashed, name) for name, crashed in record.facts["crashed"].items())
    yield unless(not record.facts["stopped_by"], record.facts["stopped_by"])


def some_are_answered(record: Record) -> Cases:
    """A scene in which nearly everything is refused would keep every other rule."""
    answered = sum(send.answered for send in record.sends)
    yield unless(answered > len(record.sends) / 4, f"only {answered} of {len(record.sends)} requests were answered")


def features_are_used(record: Record) -> Cases:
    """A scene in which its feature never acts would keep every other rule, too."""
    setup, sends = record.facts["setup"], record.sends
    if setup["cache"]:
        statuses = [dict(send.ending.get("headers", [])).get("cache-status", "") for send in sends]
        for word in ("hit", "collapsed", "stale", *["neighbour"] * setup["shares"]):
            yield unless(any(word in status for status in statuses), f"no cache-status had {word}")
    if setup["gateway"]:
        yield unless(any("content-encoding" in dict(send.ending.get("headers", [])) for send in sends), "no gzip")
    if setup["idle_timeout"]:
        yield unless(any(EARLY_MARK in run["headers"] for run in record.runs), "no read went early")
    if launches := [send for send in sends if send.order.kind == "launch"]:
        runs = (run for send in launches for run in record.runs_of[send.order.call])
        yield unless(any(EARLY_MARK in run["headers"] for run in runs), "no launch went early")
    if setup["settles"] and record.faults("kill backend"):
        yield unless(record.facts["voids"], "no attempt was voided")
    if setup["rate_limit"]:
        yield unless(any("rate_limited" in str(send.ending) for send in sends), "no request met a rate limit")
    if any(send.order.kind == "position" for send in sends):
        yield unless(any(send.replaced for send in sends), "no value was replaced")
    if downloads := [send for send in sends if send.order.kind == "download"]:
        ends = {(send.answered, run["answer"]["status"]) for send in downloads for run in rests(record, send)}
        yield unless((True, 206) in ends, "no download went on by a range")
        yield unless((False, 200) in ends, "no download met a new version")
    if setup["guards"]:
        refusals = {send.ending.get("status") for send in sends if send.order.kind == "stranger"}
        yield unless({400, 401, 403, 404, 405} <= refusals, f"strangers got only {refusals}")
    if record.faults("starve"):
        for gauge in ("bulk_held_back_ratio", "held_back_ratio"):
            yield unless(record.facts["peaks"].get(gauge), f"{gauge} stayed at 0")


def rests(record: Record, send: Send) -> list[Json]:
    return [run for run in record.runs_of[send.order.call] if asks_for_the_rest(record, run)]


def deadlines(record: Record) -> Cases:
    """A request has its head or its error within a second of its deadline."""
    for send in record.sends:
        if "head_seconds" not in send.ending:
            continue
        # Its phone may have taken the order late, as when it was suspended.
        start = send.ending["started"] + send.ending.get("prepare_seconds", 0)
        end = send.ending["started"] + send.ending["head_seconds"]
        if send.order.size > PACKET_BYTES:
            # The deadline starts again while an upload advances. Only a backend's record says when that was over.
            if not (read := [run["at"] for run in record.runs_of[send.order.call] if not send.order.plan.eager]):
                continue
            start = max(start, *read)
        due = start + send.order.deadline
        for fault in record.faults("suspend"):
            if fault["start"] < due + 1 and fault["end"] + WAKING_SECONDS > start:
                due = max(due, fault["end"] + WAKING_SECONDS)
        yield None if end <= due + 1 else f"{end - due:.1f} s late: {send}. {record.cpu_between(due, end)}"


def silence_limit(record: Record) -> Cases:
    """While nothing answers, a request ends within three times the limit of 10 s, and a second, whatever its deadline."""
    if "patient" in record.facts["marks"]:
        return
    for start in (fault["start"] for fault in record.faults("blackout")):
        for send in record.sends:
            # The blackout lasts 40 s. A request that begins later may rightly see its end.
            if send.began < start + 8 and send.ended > start:
                since = max(start, send.began)
                seconds = send.ended - since
                yield None if seconds <= 31 else f"{seconds:.1f} s for {send}. {record.cpu_between(since, send.ended)}"


def ejections(record: Record) -> Cases:
    """Healthy backends stay in, however much their endpoints differ, and one that is slow is taken out."""
    if "healthy" in record.facts["marks"]:
        slowed = min((fault["start"] for fault in record.faults("slow backend0")), default=math.inf)
        rightly = [at > slowed and backend == 0 for at, backend, _ in record.facts["ejections"]]
        yield unless(any(rightly) or slowed == math.inf, "the slow backend stayed in")
        for right, (at, backend, cause) in zip(rightly, record.facts["ejections"], strict=True):
            yield unless(right, f"backend{backend} at {at:.1f}: {cause}. {record.cpu_between(at - 1, at)}")


def nothing_fails(record: Record) -> Cases:
    """Restarts, tunnels and an upgrade fail no request, the ledger none but payments, and one edge's loss no read."""
    marks = record.facts["marks"]
    for send in record.sends:
        if send.order.deadline < DEADLINE or had_no_link(record, send):
            continue
        # A payment that is sent with an expired token, or that a thief got to first, is rightly refused.
        if send.order.kind == "payment" and "calm" in marks and send.order.verb in ("keyed", "prepare"):
            yield unless(send.outcome == "Response", send)
        elif send.order.kind in ("tile", "ride", "post", "map", "events") and SPARES_READS & set(marks):
            yield unless(send.answered or is_told_of_a_gateway_failure(record, send), send)
        elif send.order.kind == "position" and "calm" in marks:
            yield unless(send.answered or send.replaced, send)
        # A response that differs from run to run cannot go on from another edge, once its head has come.
        elif send.order.kind in ("tile", "ride") and "failover" in marks:
            yield unless(send.answered or "status" in send.ending, send)


def had_no_link(record: Record, send: Send) -> bool:
    """It waited out its deadline in tunnels, and no gap between them gave it the time that a link has to recover."""
    start, end = send.began, send.began + send.order.deadline
    tunnels = sorted((it["start"], it["end"]) for it in record.facts["faults"] if it["name"] == "tunnel")
    gaps = zip([start, *(ends for _, ends in tunnels)], [*(starts for starts, _ in tunnels), end], strict=True)
    longest = max(min(closes, end) - max(opens, start) for opens, closes in gaps)
    return "before the deadline" in send.ending.get("error", "") and longest < RECOVERY_SECONDS


def payments_resume(record: Record) -> Cases:
    """While only the ledger is struck, an app that keeps asking has its payment's answer within 45 s."""
    if "ledger-only" in record.facts["marks"]:
        for sends in record.payments.values():
            if ends := [send.ended for send in sends if send.answered and send.order.phase == "load"]:
                seconds = min(ends) - sends[0].began
                yield unless(seconds <= 45, f"{seconds:.0f} s for {sends[0]}")


def downloads_go_on(record: Record) -> Cases:
    """Once it has begun, the download of a file that stays the same ends whole, if its backends serve ranges."""
    for send in record.sends:
        if send.order.kind == "download" and send.ending.get("status") == 200 and is_patient(send):
            file = json.loads(dict(send.order.headers)["x-file"])
            if file["serves_ranges"] and not file["seconds"]:
                yield unless(send.answered, send)


def is_patient(send: Send) -> bool:
    return send.order.deadline >= DEADLINE and send.order.cancel_after is None


def has_drawn_key(send: Send) -> bool:
    """It is a payment's first send, with a key from the client and a token that is good."""
    is_drawn = send.order.kind == "payment" and send.order.verb in ("keyed", "prepare")
    return is_drawn and ["authorization", "Bearer expired"] not in send.order.headers


def tiles_give_way(record: Record) -> Cases:
    """Edges that are only short of CPU fail no payment, serve tiles after rides, and turn none away before it has waited."""
    if len(starvations := record.faults("starve")) < len(record.facts["faults"]):
        return
    for fault in starvations:
        sends = [send for send in record.sends if fault["start"] < send.began < fault["end"] and is_patient(send)]
        waits: dict[str, list[float]] = {"tile": [], "ride": []}
        for send in sends:
            seconds = send.ending.get("head_seconds", 0)
            if has_drawn_key(send):
                yield unless(send.answered, send)
            elif send.order.kind in waits:
                waits[send.order.kind].append(seconds)
                patience = 20 if send.order.kind == "tile" else 10
                yield unless("status" in send.ending or seconds >= patience, f"after {seconds:.1f} s, {send}")
        medians = {kind: round(statistics.median(seconds or [0]), 2) for kind, seconds in waits.items()}
        yield unless(medians["tile"] > medians["ride"], f"waits of {medians}")


def regions_stand_in(record: Record) -> Cases:
    """While a region is down, a key that the client draws runs. Once it is replaced, so does every new key."""
    firsts = [sends[0] for sends in record.payments.values() if is_patient(sends[0])]
    for fault in record.faults("region", "replace the region"):
        for send in firsts:
            # An edge may still offer the region's shard for a moment.
            if fault["start"] + 1 < send.began < fault["end"] and has_drawn_key(send):
                yield unless(send.answered, send)
    for fault in record.faults("replace the region"):
        for send in firsts:
            if send.began > fault["end"] + 1:
                yield unless(not re.search("may_be_lost|wrong_ledger|ledger_down", str(send.ending)), send)


CORRECTNESS: list[Rule] = [
    exact_requests,
    exact_responses,
    cache_is_true,
    guards_hold,
    right_caller,
    one_ending,
    not_processed_is_true,
    payments_once,
    resumable,
    posts_once,
    writes_keep_order,
    latest_values,
    rate_limits,
    whole_uploads,
    completed_is_true,
    replays,
    other_shards_keep,
    absent_is_true,
    doubts_settle,
    payments_settle,
    offers_arrive,
    outboxes_empty,
    no_needless_doubt,
    doubts_have_causes,
    gateways_leave_doubt,
    bounds,
    compression,
    quiet_logs,
    survival,
    some_are_answered,
    features_are_used,
]
TIMING: list[Rule] = [
    deadlines,
    silence_limit,
    nothing_fails,
    payments_resume,
    ejections,
    offers_are_prompt,
    downloads_go_on,
    tiles_give_way,
    regions_stand_in,
]
