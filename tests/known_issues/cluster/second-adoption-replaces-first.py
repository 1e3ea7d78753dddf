"""Chunks that one adopted restore has filled in are replaced by those of a second."""

import kit

DEPENDS_ON_TIMING = True


def check():
    own = kit.Cluster(3, name="own")
    trace = own.open_trace("job", 40)
    own.cli("backup b").must()

    def adopt(name, servers):
        other = kit.Cluster(name=name)
        other.start(0, join=[])
        other.start(1, join=[0])
        other.cli("cluster init --from b").must()
        # A restart after more changes gives the second the higher term.
        for number in range(10 * servers):
            other.open_trace(f"t{number}")
        other.stop(0, 1)
        other.start_all()
        other.upload(trace, dict.fromkeys(range(40), name.encode())).must()
        own.cli("cluster adopt --force " + ",".join(map(other.address, range(2)))).must()

        def is_whole():
            status = own.status()
            alive = sum(it["alive"] for it in status.get("servers", []))
            return alive == servers and status["under_replicated"] == 0

        assert kit.until(is_whole, 60)
        return {own.call("GET", f"/v1/uploads/{trace}/chunks/{it}/0").body for it in range(40)}

    assert adopt("first", 5) == {b"first"}
    read = {b"first"} if kit.CONTROL else adopt("second", 7)
    return read == {b"first"}, "the first's bytes", read


kit.main(check)
