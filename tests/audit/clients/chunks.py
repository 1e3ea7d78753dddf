"""Clients that upload to open traces, repeat and contradict themselves, and read back."""

import os
import random
from collections import defaultdict
from dataclasses import dataclass, field

from history import count, expect
from tools import pmap
from trial import LEDGER_RANKS
from wire import batch, chunk, chunk_hash

# Only chunks of this size get rivals, and so are read by their hash.
SMALL_BYTES = 60


@dataclass
class Entry:
    sent: list = field(default_factory=list)
    # When each value was first acknowledged.
    saved: dict = field(default_factory=dict)


def path_of(key):
    return "/v1/uploads/{}/chunks/{}/{}".format(*key)


def put(t, key, data):
    entry = t.ledger.setdefault(key, Entry())
    if data not in entry.sent:
        entry.sent.append(data)
    is_repeat = data in entry.saved
    r = t.ask("POST", f"/v1/uploads/{key[0]}/chunks", batch([chunk(*key[1:], data)]))
    if r.again:
        return
    if is_repeat:
        expect("B1 S3", r.ok, f"an open trace refuses its own chunk with {r.status}", key, r)
    elif r.ok:
        count("chunks acknowledged")
        entry.saved.setdefault(data, r.end)
        if len(entry.sent) > 1:
            expect("S4", len(entry.saved) == 1, "two values of a key are acknowledged", key, r)
    elif r.status == 409:
        expect("S4", len(entry.sent) > 1, "a conflict with no other bytes", key, r)
    else:
        expect("C4", r.status == 429 and t.was_full(r), "an upload is refused for no reason", r)


def read_back(t, key, is_final=False):
    entry = t.ledger[key]
    for data in list(entry.saved):
        by_hash = len(entry.sent) > 1 and random.random() < 0.5
        path = path_of(key) + (f"?hash={chunk_hash(data)}" if by_hash else "")
        r = t.call("GET", path, patience=20) if is_final else t.ask("GET", path)
        if is_final or not r.again:
            count("chunks read back")
            expect(
                "B1 S1 S5 S6 M2",
                r.ok and r.body == data,
                f"an acknowledged chunk is not read back: {r.status}",
                path,
                r,
            )


def upload(t, writer, mine):
    roll = random.random()
    if roll < 0.45 or not mine:
        rank = int(LEDGER_RANKS * random.random() ** 3)
        mine.append(key := (random.choice(t.open_traces), rank, writer * 1_000_000 + len(mine)))
        if roll < 0.08:
            pmap(lambda _: put(t, key, os.urandom(SMALL_BYTES)), range(2))
        elif roll < 0.25:
            put(t, key, os.urandom(SMALL_BYTES))
        else:
            put(t, key, os.urandom(random.randrange(1100, 9000) if roll < 0.448 else 900_000))
        return
    key = random.choice(mine[-30:] if random.random() < 0.6 else mine)
    sent = t.ledger[key].sent
    if roll < 0.52 and len(sent[0]) == SMALL_BYTES:
        put(t, key, os.urandom(SMALL_BYTES))
    elif roll < 0.66:
        put(t, key, random.choice(sent))
    else:
        read_back(t, key)


def some_saved(t):
    saved = [(key, data) for key, entry in t.ledger.items() for data in entry.saved]
    return saved[:: len(saved) // 150 + 1]


def check_copies(t):
    """Looks on the disks for some chunks' bytes, and sends them again. No fault may be left."""
    c = t.cluster
    sample, places = some_saved(t), defaultdict(set)
    if expect("S7", t.has_all_copies(), "copies are not made again", c.status()):
        for i in t.members:
            for path in (c.data(i) / "store/packs").glob("trace-*"):
                try:
                    pack = path.read_bytes()
                except FileNotFoundError:
                    continue
                for key in (key for key, data in sample if data[:32] in pack):
                    places[key].add(c.zones[i] if c.zones else i)
        for key, _ in sample:
            promises = "S2 S7 S8" + " Z1" * bool(c.zones)
            expect(
                promises,
                len(places[key]) >= 3,
                "a chunk lacks copies that count as made",
                key,
                places[key],
            )
    repeat_saved(t, sample)


def repeat_saved(t, sample):
    for key, data in sample:
        body = batch([chunk(*key[1:], data)])
        r = t.call("POST", f"/v1/uploads/{key[0]}/chunks", body, patience=60)
        expect("B1 S3", r.ok, f"with no fault left, a repeat gets {r.status}", key, r)
