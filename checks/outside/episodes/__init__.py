"""Episodes of faults. Each begins in a whole fabric, and ends every fault that it starts.

They stay within the limits in docs/guarantees.md: an episode loses or rolls back at most one disk.
If it restarts another peer before that disk is refilled, it acts as the operator too.
"""

import random
import time
from collections.abc import Iterator

from . import (
    answers,
    budgets,
    builds,
    clocks,
    combinations,
    copies,
    cuts,
    datasets,
    deletion,
    fields,
    forks,
    formats,
    fullness,
    handover,
    interface,
    lookalikes,
    losses,
    mirrors,
    multitudes,
    operation,
    orders,
    overlap,
    repair,
    roster,
    simple,
    sites,
    storage,
    turns,
    uplinks,
)
from .stage import Aimed, Episode

ANYWHERE: dict[str, Episode] = (
    simple.EPISODES
    | combinations.EPISODES
    | roster.EPISODES
    | deletion.EPISODES
    | budgets.EPISODES
    | lookalikes.ANYWHERE
)
WITH_CUTS: dict[str, Episode] = cuts.EPISODES | lookalikes.WITH_CUTS
WITH_DISKS: dict[str, Episode] = storage.EPISODES | overlap.EPISODES
WITH_COURIERS: dict[str, Episode] = budgets.WITH_COURIERS
EPISODES = ANYWHERE | WITH_CUTS | WITH_DISKS | WITH_COURIERS
AIMED: dict[str, Aimed] = (
    losses.AIMED
    | handover.AIMED
    | copies.AIMED
    | repair.AIMED
    | builds.AIMED
    | forks.AIMED
    | answers.AIMED
    | interface.AIMED
    | turns.AIMED
    | sites.AIMED
    | operation.AIMED
    | orders.AIMED
    | fullness.AIMED
    | fields.AIMED
    | clocks.AIMED
    | formats.AIMED
    | datasets.AIMED
    | mirrors.AIMED
    | multitudes.AIMED
    | uplinks.AIMED
)


def schedule(names: list[str], rng: random.Random, seconds: float) -> Iterator[str]:
    """Gives each name once, and goes on in shuffled rounds until the time is over."""
    end = time.monotonic() + seconds
    yield from rng.sample(names, len(names))
    while True:
        for name in rng.sample(names, len(names)):
            if time.monotonic() >= end:
                return
            yield name
