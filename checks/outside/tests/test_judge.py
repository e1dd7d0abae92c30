"""Each check is given a history that breaks it, and the nearest one that does not."""

import tempfile
import unittest
from dataclasses import replace
from pathlib import Path
from typing import Any

from ..history import (
    BROKEN,
    HUNG,
    SERIES,
    UNSENT,
    Cut,
    Effect,
    History,
    Request,
    Sighting,
    Spell,
    Survey,
)
from ..judge import judge

ROLE, COURIER = "list/0", "courier/0"
CUT = Cut([0], 10, 20)


def append(start: float, value: str, index: int, **changes: Any) -> Request:
    """Returns an acknowledged append that took one second."""
    request = Request("append", 0, start, start + 1, 200, ROLE, value, answer={"index": index})
    return replace(request, **{"generation": 1, **changes})


def read(start: float, values: str, generation: int = 1) -> Request:
    """Returns a read of a whole list, whose values are single letters."""
    answer = {"length": len(values), "values": list(values)}
    return Request(
        "read", 0, start, start + 1, 200, ROLE, first=0, answer=answer, generation=generation
    )


def put(start: float) -> Request:
    """Returns an acknowledged write of the one chunk that these tests use."""
    return Request("put", 0, start, start + 1, 201, "hash", "bytes", answer={"hash": "hash"})


def get(start: float, value: str = "bytes") -> Request:
    """Returns a read of that chunk."""
    return Request("get", 0, start, start + 1, 200, "hash", value)


def failed(request: Request, status: int) -> Request:
    """Returns the request as it would be recorded had it failed."""
    answer = {"cause": "because"}
    return replace(request, status=status, answer=answer, generation=None, retry_after=True)


def history(*requests: Request, final: str | None = None) -> History:
    """Returns a history in which peer 0 is cut off from second 10 to second 20."""
    lists = {} if final is None else {ROLE: list(final)}
    return History(list(requests), cuts=[CUT], final=lists)


def seen(subject: str, *answers: dict[str, Any], at: float = 0) -> History:
    """Returns a history in which peer 0, then peer 1 and so on gave these answers."""
    sightings = [Sighting(n, at, at + 1, subject, answer) for n, answer in enumerate(answers)]
    return History(sightings=sightings, cuts=[CUT])


def surveyed(views: dict[float, list[int | None]]) -> History:
    """Returns a history of the peers' views at these times since the last fault."""
    return History(surveys=[Survey(0, time, each, []) for time, each in views.items()])


class Case(unittest.TestCase):
    """Names the exact set of checks that must fail."""

    def expect(self, record: History, *broken: str) -> None:
        self.assertEqual(set(judge(record)), set(broken))


class Lists(Case):
    def test_a_stale_read(self) -> None:
        self.expect(history(append(0, "a", 0), read(2, "")), "linearizable")
        self.expect(history(append(0, "a", 0), read(0.5, "")))

    def test_a_read_that_goes_back(self) -> None:
        unknown = failed(append(0, "a", 0), 504)
        self.expect(history(unknown, read(2, "a"), read(4, "")), "linearizable")
        self.expect(history(unknown, read(2, ""), read(4, "a")))

    def test_a_read_from_the_future(self) -> None:
        self.expect(history(read(0, "a"), append(2, "a", 0)), "linearizable")
        self.expect(history(read(0, "a"), append(0.5, "a", 0)))

    def test_appends_out_of_order(self) -> None:
        self.expect(history(append(0, "a", 1), append(2, "b", 0)), "linearizable")
        self.expect(history(append(0, "a", 1), append(0.5, "b", 0)))

    def test_an_unknown_append_before_an_older_one(self) -> None:
        late = failed(append(2, "b", 0), 504)
        self.expect(history(append(0, "a", 1), late, final="ba"), "linearizable")
        self.expect(history(append(0, "a", 0), late, final="ab"))

    def test_two_owners_give_one_index(self) -> None:
        self.expect(history(append(0, "a", 0), append(0, "b", 0)), "linearizable")

    def test_a_value_from_nowhere(self) -> None:
        self.expect(history(read(0, "a")), "linearizable")

    def test_a_read_that_withholds_its_values(self) -> None:
        empty = replace(read(2, "a"), answer={"length": 1, "values": []})
        self.expect(history(append(0, "a", 0), empty), "linearizable")
        self.expect(history(append(0, "a", 0), replace(empty, first=1)))

    def test_a_wrong_last_value(self) -> None:
        appends = append(0, "a", 0), append(2, "b", 1)
        last = replace(read(4, ""), first=None, answer={"length": 2, "values": ["b"]})
        wrong = replace(last, answer={"length": 2, "values": ["a"]})
        self.expect(history(*appends, wrong), "linearizable", "at-most-once")
        self.expect(history(*appends, last))

    def test_a_retry_that_runs_again(self) -> None:
        first = failed(append(0, "a", 0, keyed=True), BROKEN)
        again = append(2, "a", 1, keyed=True, retry=True)
        self.expect(history(first, again, final="aa"), "at-most-once")
        self.expect(history(first, replace(again, answer={"index": 0}), final="a"))

    def test_a_series_out_of_order(self) -> None:
        one, two = f"{SERIES}s:1", f"{SERIES}s:2"
        for final, broken in (([two, one], True), ([one, two], False), ([two], False)):
            requests = [failed(append(0, one, 0), BROKEN), append(2, two, final.index(two))]
            self.expect(History(requests, final={ROLE: final}), *["series"] * broken)

    def test_only_a_call_that_its_series_has_passed_gets_422(self) -> None:
        first, second = append(0, f"{SERIES}s:1", 0), append(2, f"{SERIES}s:2", 1)
        again = replace(first, start=4, end=5, keyed=True, retry=True)
        self.expect(history(first, second, again), "series")
        self.expect(history(first, second, failed(again, 422)))
        self.expect(history(first, failed(second, 503), failed(again, 422)), "series")
        self.expect(history(failed(append(0, "a", 0), 422)), "answers")

    def test_a_lost_append(self) -> None:
        self.expect(history(append(0, "a", 0), final=""), "appends-kept")
        self.expect(history(failed(append(0, "a", 0), 504), final=""))

    def test_a_refused_append_that_was_done(self) -> None:
        refused = failed(append(0, "a", 0), 503)
        self.expect(history(refused, final="a"), "refused-appends")
        self.expect(history(refused, append(2, "a", 0, retry=True), final="a"))

    def test_a_failed_turn_that_was_not_undone(self) -> None:
        for status in (409, 504):
            doomed = failed(append(0, "a", 0, doom=409), status)
            self.expect(history(doomed, final="a"), "refused-appends")
            self.expect(history(doomed, final=""))
        self.expect(history(failed(append(0, "a", 0), 409)), "answers")

    def test_a_generation_that_falls(self) -> None:
        self.expect(history(read(0, "", 2), read(2, "", 1)), "generations")
        self.expect(history(read(0, "", 2), read(0.5, "", 1)))

    def test_a_stale_owner_appends(self) -> None:
        self.expect(history(read(0, "", 2), append(0, "a", 0)), "generations")
        self.expect(history(read(0, "a", 2), append(0, "a", 0)))


class Chunks(Case):
    def test_wrong_bytes(self) -> None:
        self.expect(history(put(0), get(2, "others")), "chunk-bytes")
        self.expect(history(put(0), get(2)))

    def test_a_wrong_hash(self) -> None:
        self.expect(history(replace(put(0), answer={"hash": "other"})), "chunk-bytes")

    def test_a_lost_chunk(self) -> None:
        self.expect(history(put(0), failed(get(2), 404)), "chunks-kept")
        self.expect(history(put(0), failed(get(0.5), 404), failed(get(2), 503)))
        self.expect(history(failed(put(0), 504), failed(get(2), 404)))

    def test_a_refused_chunk_that_was_stored(self) -> None:
        self.expect(history(failed(put(0), 503), get(2)), "refused-chunks")
        self.expect(history(failed(put(0), 504), get(2)))


def carried(values: str = "ab", **changes: Any) -> History:
    """Returns a history in which a courier took "a" and "b", and passed `values` on."""
    requests = [append(2 * n, v, n, target=COURIER) for n, v in enumerate("ab")]
    effects = [Effect(COURIER, 1, n, value) for n, value in enumerate(values, 1)]
    echoes = {f"list/{how}-0": list(values) for how in ("sent", "rung", "called")}
    record = History(requests, final={COURIER: list("ab")}, echoes=echoes, effects=effects)
    return replace(record, **changes)


class Couriers(Case):
    def test_lost_repeated_and_uncommitted_outputs(self) -> None:
        self.expect(carried())
        for values in ("a", "abb", "abc", "ac"):
            self.expect(carried(values), "messages", "timers", "role-calls", "outside-effects")

    def test_only_timers_and_calls_may_overtake(self) -> None:
        self.expect(carried("ba"), "messages", "outside-effects")

    def test_a_message_that_was_seen_for_a_while(self) -> None:
        for value, broken in (("c", True), ("b", False)):
            record = carried()
            echo = replace(read(0, value), kind="echo", target="list/sent-0", first=1)
            record.requests.append(echo)
            self.expect(record, *["messages"] * broken)

    def test_an_effect_that_a_later_owner_gave_its_own_origin(self) -> None:
        first, second = Effect(COURIER, 1, 1, "a", 7), Effect(COURIER, 2, 2, "b", 8)
        self.expect(carried(effects=[first, Effect(COURIER, 2, 1, "a", 7), second]))
        renamed = [first, Effect(COURIER, 2, 1, "a", 8), second]
        self.expect(carried(effects=renamed), "outside-effects")

    def test_an_effect_that_was_fenced_off_and_never_sent_again(self) -> None:
        late = [Effect(COURIER, 2, 1, "a"), Effect(COURIER, 1, 2, "b")]
        self.expect(carried(effects=late), "outside-effects")
        self.expect(carried(effects=[*late, Effect(COURIER, 2, 2, "b"), late[1]]))

    def test_the_upper_half_of_an_effects_number_rises_and_never_renumbers_it(self) -> None:
        def numbered(*effects: tuple[int, int]) -> History:
            return carried(effects=[Effect(COURIER, 1, v << 32 | n, " ab"[n]) for v, n in effects])

        self.expect(numbered((2, 1), (2, 1), (3, 2)))
        self.expect(numbered((2, 1), (3, 1), (3, 2)), "outside-effects")
        self.expect(numbered((3, 1), (2, 2)), "outside-effects")

    def test_a_chunk_of_a_turn_that_never_committed(self) -> None:
        for value, broken in (("c", True), ("b", False)):
            record = carried()
            unknown = failed(append(2, value, 0, target=COURIER, chunk="hash"), 504)
            record.requests += [unknown, failed(put(2), 504), get(5)]
            self.expect(record, *["fenced-chunks"] * broken)


class Views(Case):
    def test_two_digests(self) -> None:
        first = {"view": 1, "placement_digest": "x"}
        self.expect(seen("status", first, first | {"placement_digest": "y"}), "one-placement")
        self.expect(seen("status", first, {"view": 2, "placement_digest": "y"}))

    def test_wrong_placements(self) -> None:
        first = {"view": 1, "owner": "a", "holders": ["a", "b", "c"]}
        self.expect(seen(ROLE, first, first | {"owner": "b"}), "one-placement")
        self.expect(seen(ROLE, first | {"owner": "d"}), "one-placement")
        self.expect(seen(ROLE, first | {"holders": ["a", "a", "b"]}), "one-placement")
        self.expect(seen(ROLE, first, first))

    def test_one_holder_only_in_a_view_of_one_peer(self) -> None:
        for view, peers, broken in [(1, 1, False), (1, 3, True), (2, 1, True)]:
            record = seen(ROLE, {"view": 1, "owner": "a", "holders": ["a"]})
            record.sightings += seen("status", {"view": view, "peers": peers}).sightings
            self.expect(record, *["one-placement"] * broken)

    def test_views_that_never_agree(self) -> None:
        self.expect(surveyed({1: [1, 2], 31: [2, 2]}), "one-view")
        self.expect(surveyed({1: [1, 2], 29: [2, 2], 31: [2, 2]}))

    def test_a_peer_that_stays_behind(self) -> None:
        self.expect(surveyed({1: [1, 1], 31: [1, 2], 32: [1, 2]}), "one-view")
        self.expect(surveyed({1: [1, 1], 31: [1, None]}), "one-view")
        self.expect(surveyed({1: [1, 1], 31: [1, 2], 32: [2, 2]}))

    def test_a_verdict_during_a_truce(self) -> None:
        for at, up, broken in ((2, 2, True), (2, 3, False), (6, 2, False)):
            record = seen("status", {"view": 1, "peers": 3, "peers_up": up}, at=at)
            record.truces.append(Spell("short pauses", [0], 1, 5))
            self.expect(record, *["no-verdict"] * broken)

    def test_no_recovery(self) -> None:
        early = Survey(0, 29, [1], ["not ready"])
        self.expect(History(surveys=[early, replace(early, end=61)]), "recovery")
        self.expect(History(surveys=[early, Survey(0, 59, [1], [])]))


class Minorities(Case):
    def test_late_writes(self) -> None:
        self.expect(history(put(13.1)), "minority-writes")
        self.expect(history(append(13.1, "a", 0)), "minority-writes")

    def test_writes_in_the_window_on_the_other_side_or_answered_after_the_cut(self) -> None:
        self.expect(history(put(12.9), replace(put(15), peer=1), put(19.5)))

    def test_a_claim_of_majority(self) -> None:
        self.expect(seen("status", {"view": 1, "majority": True}, at=14), "minority-knows")
        self.expect(seen("status", {"view": 1, "ready": True}, at=14), "minority-knows")
        self.expect(seen("status", {"view": 1, "majority": True}, at=12))

    def test_a_new_view(self) -> None:
        for at, broken in ((16, ["minority-views"]), (21, [])):
            record = seen("status", {"view": 1}, at=14)
            record.sightings += seen("status", {"view": 2}, at=at).sightings
            self.expect(record, *broken)

    def test_a_view_that_the_majority_decided_may_cross_a_one_way_cut(self) -> None:
        for hears, theirs, broken in ((True, 2, False), (True, 1, True), (False, 2, True)):
            views = ((0, 14, 1), (0, 16, 2), (1, 18, theirs))
            sightings = [Sighting(p, at, at + 1, "status", {"view": v}) for p, at, v in views]
            record = History(sightings=sightings, cuts=[replace(CUT, hears=hears)])
            self.expect(record, *["minority-views"] * broken)

    def test_a_view_that_the_majority_only_reaches_later_was_not_heard(self) -> None:
        views = ((0, 14, 1), (0, 15, 2), (1, 16, 1), (1, 18, 2))
        sightings = [Sighting(p, at, at + 0.1, "status", {"view": v}) for p, at, v in views]
        self.expect(History(sightings=sightings, cuts=[replace(CUT, hears=True)]), "minority-views")

    def test_a_peer_last_seen_before_the_cut_excuses_no_view(self) -> None:
        views = ((2, 5, 1), (0, 14, 1), (0, 16, 2), (1, 18, 1))
        sightings = [Sighting(p, at, at + 0.1, "status", {"view": v}) for p, at, v in views]
        self.expect(History(sightings=sightings, cuts=[replace(CUT, hears=True)]), "minority-views")

    def test_a_restart_behind_the_cut_brings_back_only_the_view_that_the_peer_had(self) -> None:
        for later, broken in ((2, False), (3, True)):
            views = ((0, 9, 2), (1, 9, 3), (0, 14, 0), (0, 15, later))
            sightings = [Sighting(p, at, at + 0.1, "status", {"view": v}) for p, at, v in views]
            self.expect(History(sightings=sightings, cuts=[CUT]), *["minority-views"] * broken)

    def test_views_decided_early_in_the_cut(self) -> None:
        for early, broken in ((2, False), (3, True)):
            views = ((1, 11, 1), (0, 12, early), (0, 14, early), (1, 18, 5))
            sightings = [Sighting(p, at, at + 0.1, "status", {"view": v}) for p, at, v in views]
            self.expect(History(sightings=sightings, cuts=[CUT]), *["minority-views"] * broken)

    def test_an_activation(self) -> None:
        self.expect(history(read(14, "", 1), read(16, "", 2)), "minority-knows")
        self.expect(history(read(14, "", 1), read(21, "", 2)))

    def test_a_held_chunk_is_not_served(self) -> None:
        owed = replace(get(14), owed="minority-serves")
        self.expect(history(put(0), failed(owed, 503)), "owed")
        self.expect(history(put(0), owed))


class Service(Case):
    def test_hangs_and_undocumented_answers(self) -> None:
        for status in (HUNG, 404, 500):
            self.expect(history(failed(put(0), status)), "answers")
        for status in (UNSENT, BROKEN, 503, 504):
            self.expect(history(failed(put(0), status)))

    def test_only_a_gateway_that_is_still_starved_may_hang(self) -> None:
        for at, peer, broken in ((2, 0, False), (2, 1, True), (4.5, 0, True)):
            record = history(failed(replace(put(at), peer=peer), HUNG))
            record.famines.append(Spell("a famine", [0], 1, 5))
            self.expect(record, *["answers"] * broken)

    def test_missing_parts_of_an_answer(self) -> None:
        self.expect(history(replace(put(0), status=503, answer={})), "answers")
        self.expect(history(append(0, "a", 0, generation=None)), "answers")
        self.expect(history(replace(failed(put(0), 503), retry_after=False)), "answers")

    def test_a_late_answer_from_a_gateway_that_ran(self) -> None:
        for took, paused, broken in ((14, 0, True), (11, 0, False), (14, 4, False)):
            times = [n / 2 for n in range(2 * paused, 40)]
            sightings = [Sighting(0, at, at + 0.1, "status", {"view": 1}) for at in times]
            record = History([replace(failed(put(0), 504), end=took)], sightings=sightings)
            self.expect(record, *["deadline"] * broken)

    def test_only_a_large_body_may_arrive_late(self) -> None:
        sightings = [Sighting(0, n / 2, n / 2 + 0.1, "status", {"view": 1}) for n in range(40)]
        for size, broken in ((100, True), (1 << 20, False)):
            record = History([replace(put(0), end=14, size=size)], sightings=sightings)
            self.expect(record, *["deadline"] * broken)

    def test_a_download_that_is_silent_for_long_and_then_cut_short(self) -> None:
        sightings = [Sighting(0, n / 2, n / 2 + 0.1, "status", {"view": 1}) for n in range(70)]
        for heard, broken in ((1, True), (20, False)):
            get = Request("get", 0, 0, end=32, status=BROKEN, file=True, heard=heard)
            self.expect(History([get], sightings=sightings), *["deadline"] * broken)

    def test_a_delay(self) -> None:
        self.expect(History(delays=["it waited for its paused owner"]), "delays")

    def test_a_false_claim_of_health(self) -> None:
        healthy = {"view": 1, "condition": "healthy"}
        self.expect(seen("health", healthy, at=14), "health")
        self.expect(seen("health", healthy, at=11))
        self.expect(seen("health", healthy | {"condition": "unknown"}, at=14))
        record = seen("health", healthy, at=2)
        record.ailments.append(Spell("a full disk", [0], 1, 5))
        self.expect(record, "health")

    def test_something_let_through(self) -> None:
        self.expect(History(let_through=["peer 0 answered with 201, not 401"]), "guards")

    def test_a_failure_that_the_fabric_had_to_hide(self) -> None:
        for at, peer, broken in ((2, 0, True), (2, 1, False), (0.5, 0, False), (4.5, 0, False)):
            record = history(failed(replace(put(at), peer=peer), 504))
            record.spells.append(Spell("one peer is away", [0], 1, 5))
            self.expect(record, *["unnoticed"] * broken)

    def test_a_budget_that_was_passed(self) -> None:
        self.expect(History(overruns=["peer 0 used 2 bytes, with a size of 1"]), "budgets")

    def test_an_answer_that_the_manual_rules_out(self) -> None:
        self.expect(History(surprises=["a call got 503, and ran"]), "manual")

    def test_a_crash(self) -> None:
        self.expect(History(crashes=["peer 0 exited with 101"]), "crashes")

    def test_a_saved_history_comes_back_the_same(self) -> None:
        record = carried(cuts=[CUT], spells=[Spell("a", [0], 1, 5)], truces=[Spell("b", [], 1, 2)])
        with tempfile.TemporaryDirectory() as folder:
            record.save(Path(folder, "history.json"))
            self.assertEqual(History.load(Path(folder, "history.json")), record)
