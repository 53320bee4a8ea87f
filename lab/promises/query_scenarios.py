#!/usr/bin/env python3
"""Scenarios on real processes for batches, edits, long windows and sparse traces. Keep it beside promise_scenarios.py.

    lab/promises/query_scenarios.py batch             # from the repository's root; each takes 2 to 5 minutes

It exits with 1 if a promise was broken.
"""
import argparse, collections, functools, json, os, random, shutil, signal, struct, sys, tempfile, time
import promise_recorder
from promise_recorder import DERIVED, MORE, STANDING, STEADY, T0, V6, address, count_window, devices, now, reports, share
from promise_scenarios import Scenario

NAMES = "batch edits long-windows aggregators sparse-traces".split()
FORMATS = ("ipfix", "ipfix", "pcap", "pcapng")  # Of the four switches' sparse traces.
WITHOUT_ROUTING = 7777  # Switch 1 exports a record from this port without src_as, dst_as and out_if.


def sparse_records(seed, switches, device, index):
    """Up to four packets an epoch, many of them in its first or last millisecond. Half of the epochs are idle."""
    r, out = random.Random("%d/%d/%d" % (seed, device, index)), []
    for _ in range(r.choice((0, 0, 0, 1, 2, 4))):
        base = r.choice((10 << 24, V6 + (0x20010DB8 << 96)))
        port = WITHOUT_ROUTING if device == 1 and r.random() < 0.25 else 53
        out.append((T0 + 5000 * index + r.choice((0, 4999, r.randrange(5000))), base + 256 + r.randrange(9), base + r.randrange(3), port, 80 + r.randrange(3),
                    17, 0, 1, r.randrange(60, 1500), 0, device))
    return sorted(out)


def write_sparse_trace(path, seed, switches, device, epochs):
    def addresses(x):
        return b"".join((a % V6).to_bytes(16 if a >= V6 else 4, "big") for a in x[1:3])

    def frame(x):
        header = struct.pack(">HIHBB", 0x86DD, 6 << 28, x[8] - 40, 17, 64) if x[1] >= V6 else struct.pack(">HBBHIBBH", 0x0800, 0x45, 0, x[8], 0, 64, 17, 0)
        return (bytes(12) + header + addresses(x) + struct.pack(">HHHH", x[3], x[4], x[8] - (40 if x[1] >= V6 else 20), 0)).ljust(14 + x[8], b"\0")

    def block(kind, body):
        body += bytes(-len(body) % 4)
        return struct.pack("<II", kind, 12 + len(body)) + body + struct.pack("<I", 12 + len(body))

    def ipfix(x, sequence):
        routing = x[3] != WITHOUT_ROUTING
        fields = [153, 8] + ([27, 16, 28, 16] if x[1] >= V6 else [8, 4, 12, 4]) + [7, 2, 11, 2, 4, 1, 6, 1, 2, 4, 1, 4] + [16, 4, 17, 4, 14, 4] * routing
        data = struct.pack(">Q", x[0]) + addresses(x) + struct.pack(">HHBBII", *x[3:9]) + struct.pack(">III", *[get(x) for get in DERIVED.values()]) * routing
        number = 256 + 2 * routing + (x[1] >= V6)
        sets = struct.pack(">%dH" % (4 + len(fields)), 2, 8 + 2 * len(fields), number, len(fields) // 2, *fields) + struct.pack(">HH", number, 4 + len(data)) + data
        return struct.pack(">HHIII", 10, 16 + len(sets), T0 // 1000, sequence, 1) + sets

    kind = FORMATS[device]
    with open(path.rpartition(".")[0] + "." + kind, "wb") as out:
        out.write({"ipfix": b"", "pcap": struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1),
                   "pcapng": block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)) + block(1, struct.pack("<HHI", 1, 0, 65535))}[kind])
        for sequence, x in enumerate(x for index in range(epochs) for x in sparse_records(seed, switches, device, index)):
            micros, size = 1000 * x[0] + 999, 14 + x[8]  # Times must be cut to milliseconds, and not rounded.
            out.write(ipfix(x, sequence) if kind == "ipfix" else struct.pack("<4I", *divmod(micros, 10**6), size, size) + frame(x) if kind == "pcap"
                      else block(6, struct.pack("<5I", 0, *divmod(micros, 1 << 32), size, size) + frame(x)))


class Queries(Scenario):
    def highwater(self, *words):
        super().highwater(*words, *["--aggregators", "3"] * (words[0] == "up" and self.args.scenario == "aggregators"))

    @functools.lru_cache(None)
    def rows(self, epoch, device):
        return promise_recorder.records(self.args.seed, self.args.switches, device, epoch - self.origin)

    def faults_of(self, a, spec, first):
        """What is wrong with one revision of an answer, by an exact count of the reports that it names."""
        truth, total = count_window(spec, [(self.rows(*report), {}) for report in reports(a)])
        threshold = spec["threshold"].get("absolute") or spec["threshold"]["share"] * total
        listed = {tuple(address(v.split("/")[0]) if "_ip" in f else v for f, v in zip(spec["key"], k["key"])): k for k in a["keys"]}
        start = max(first, a["epoch"] - spec.get("window_seconds", 5) // 5 + 1)
        errors = ["its window starts with %d, and not %d" % (a["window_start_epoch"], start)] * (a["window_start_epoch"] != start)
        if a["contributors"]:
            most = a["unlisted_upper"] if "limit" in spec else (1 + a["epsilon"]) * threshold
            errors += ["%s of %s is absent" % (k, v) for k, v in truth.items() if v > most and k not in listed]
            errors += ["%s is truly %s" % (k, truth[key]) for key, k in listed.items() if not max(k["lower"], (1 - a["epsilon"]) * threshold) <= truth[key] <= k["upper"]]
            errors += ["the total is %s, and truly %s" % (a["total"], total)] * (a["total"] != (total if "share" in spec["threshold"] else None))
        return errors

    def verify_all(self, name, first, last, due=lambda epoch, device: True, barred=lambda epoch, device: False):
        """Counts every revision of those epochs again. The last must count each report of its own epoch that is due, and none may count one that is barred."""
        wrong, lacking, degraded, kept, keys = [], [], [], set(), 0
        for epoch in range(first, last + 1):
            status, latest = self.answer(name, epoch)
            if status != 200:
                lacking.append("epoch %d gives %s" % (epoch, status))
                continue
            for a in [self.answer(name, epoch, revision)[1] for revision in range(latest["revision"])] + [latest]:
                errors = self.faults_of(a, self.specs[name], first) + ["it counts %s" % (r,) for r in reports(a) if barred(*r)]
                errors += ["it has lost %s" % (r,) for r in kept - reports(a) if r[0] >= a["window_start_epoch"]]
                wrong += ["epoch %d, revision %d: %s" % (epoch, a["revision"], errors[:2])] * bool(errors)
                kept |= reports(a) if a["revision"] == 0 else set()
                keys += len(a["keys"])
            lacking += ["epoch %d lacks switch %d" % (epoch, d) for d in self.everyone if due(epoch, d) and not barred(epoch, d) and (epoch, d) not in reports(latest)]
            degraded += ["epoch %d: %s" % (epoch, latest.get("reason"))] * (latest["status"] == "degraded" and not latest["gaps"] and not latest["missing"])
        self.expect(keys and not wrong, "%s is right in %d epochs, with %d keys%s" % (name, last + 1 - first, keys, "; WRONG: %s" % wrong[:3] if wrong else ""))
        self.expect(not lacking and not degraded, "%s is whole and ok, but for %s" % (name, (lacking + degraded)[:6]))

    def lose(self, processes, disks=False):
        self.signal(processes, signal.SIGKILL)
        for p in processes if disks else ():
            shutil.rmtree(p["data_dir"])
            os.mkdir(p["data_dir"])
        self.start(processes)
        self.expect(self.all_ready(), "all are ready after the loss of %s%s, in epoch %d" % (",".join(p["name"] for p in processes), " with its disk" * disks, now() // 5000))

    def batch(self):
        """P100. A coordinator, or all, die at a random moment of each batch. The retries give one result, and save each query once."""
        path, saved = "/v1/queries/batch", {}
        for n in range(6):
            good = [dict(STANDING["plain"], name="batch-%d-%d" % (n, i), threshold=share(0.05, "matched"), filter={"src_port": [53, 5000 + i], "in_if": [0, n]}) for i in range(40)]
            huge = dict(name="huge", key=["src_ip", "dst_ip", "src_port"], measure={"distinct": ["dst_port"]}, threshold={"absolute": 1}, epsilon=0.0001, window_seconds=300)
            odd = [dict(good[0], epsilon=2), huge]
            alone = [self.settle(None, "POST", "/v1/queries", query)[0] for query in odd]
            body, key, replies = {"queries": good[:20] + odd + good[20:]}, "batch-%d" % n, []
            leader, node = self.leader(), self.random.randrange(len(self.nodes))
            sender = self.spawn(lambda: replies.append(self.call(None, node, "POST", path, body, key=key, timeout=20)))
            time.sleep(self.random.choice((0.02, 0.05, 0.1, 0.2, 0.4)))
            self.lose(([leader], [self.nodes[node]], self.nodes)[n % 3])
            sender.join()
            results = [reply["results"] for status, reply in replies if status == 200]
            results += [self.settle(None, "POST", path, body, key=key, timeout=20)[1]["results"] for _ in range(4)]
            outcomes = [[r if r["status"] == 201 else (r["status"], r["body"].get("budget")) for r in each] for each in results]  # A repeated 422 has no offer.
            statuses = [r["status"] for r in results[0]]
            self.expect(all(each == outcomes[0] for each in outcomes), "the first try got %s, and %d replies agree" % (replies[0][0], len(results)))
            self.expect(alone == [400, 422] and statuses == [201] * 20 + alone + [201] * 20, "alone the odd ones got %s, and the batch %s" % (alone, dict(collections.Counter(statuses))))
            for query, r in zip(body["queries"], results[0]):
                if r["status"] == 201:
                    self.ids[query["name"]], self.specs[query["name"]], saved[query["name"]] = r["body"]["id"], query, r["body"]["first_epoch"]
        last = max(saved.values()) + 1
        self.wait(last, 8000)
        for p in self.nodes:
            self.expect(sorted(q["id"] for q in self.until(p, "GET", "/v1/queries")["queries"]) == sorted(self.ids.values()), "%s has each of %d queries once" % (p["name"], len(self.ids)))
        for name in sorted(saved)[::20]:
            self.verify_all(name, saved[name], last)

    def edits(self):
        """P101, P122 and P123. A query with a firing alert is edited as coordinators die. Edits and lists that are refused change nothing."""
        def delivered():
            self.file.flush()
            hooks = [json.loads(line) for line in open(self.file.name) if '"kind": "hook"' in line]
            return {a["id"]: a["state"] for hook in hooks for a in hook["body"]["alerts"] if a["key"]["dst_ip"] == STEADY}

        def ask(want, method, path, body, **options):
            status, reply = self.settle(None, method, path, body, **options)
            self.expect(status == want, "%s %s with %s got %s: %s" % (method, path, str(body)[:70], status, reply.get("detail", "")))
            return reply
        self.settle(None, "PUT", "/v1/alerts/destinations/hook", dict(kind="webhook", url=self.serve_hook("127.0.0.1") + "/hook"))
        rule, path = self.add_rule(hold_down=2), "/v1/queries/" + self.ids["floods"]
        content = {"entries": {"10.0.0.0/16": "acme", "10.0.0.0/8": "rest"}, "columns": {"limit": {"acme": "4 Mbps"}}}
        listed = self.settle(None, "PUT", "/v1/lists/small", content)[1]
        by_label = dict(key=["dst_ip", "src_ip"], measure="bytes", threshold={"absolute": 5e6, "by_label": "dst_ip@small.limit"}, epsilon=0.1, window_seconds=300)
        labelled = ask(201, "POST", "/v1/queries", by_label)["id"]
        history, versions = self.answer("floods", self.first, 0), {1: (self.first, STANDING["floods"])}
        for n in range(1, 7):
            patch, key = {"threshold": {"absolute": 250_000 + (-1) ** n * 10_000 * n}, "filter": dict(promise_recorder.FLOODED, proto=[17, 100 + n]), "limit": (50, None)[n % 2]}, "edit-%d" % n
            hit = self.nodes if n % 3 == 0 else [self.leader()]
            self.at(self.random.choice((4900, 0, 2500)))
            self.spawn(self.call, None, n % len(self.nodes), "PATCH", path, patch, key)
            time.sleep(self.random.choice((0.01, 0.03, 0.1)))
            self.lose(hit)
            reply = ask(200, "PATCH", path, patch, key=key)
            versions[reply["version"]] = (reply["from_epoch"], {k: v for k, v in dict(STANDING["floods"], **patch).items() if v})
            ask(400, "PATCH", path, {"name": "changed", "key": ["src_ip"]})
            ask(422, "PATCH", "/v1/queries/" + labelled, {"name": "changed", "threshold": {"absolute": 1}})
            for columns in ({}, {"limit": {"acme": 1}}):
                self.expect('"%s"' % labelled in json.dumps(ask(422, "PUT", "/v1/lists/small", dict(content, columns=columns))), "that names " + labelled)
            time.sleep(5)
        ask(400, "POST", "/v1/queries", dict(by_label, threshold={"absolute": 5e6, "by_label": "dst_ip@small.none"}))
        ask(400, "POST", "/v1/queries", dict(by_label, measure="packets"))
        ask(400, "POST", "/v1/queries", dict(by_label, limit=5))
        last = now() // 5000 + 1
        self.wait(last, 8000)
        for p in self.nodes:
            other = self.until(p, "GET", "/v1/queries/" + labelled)
            self.expect(other["version"] == 1 and other["query"].get("name") != "changed" and self.until(p, "GET", "/v1/lists/small")["version"] == listed["version"], "refusals changed nothing at " + p["name"])
            self.expect(self.until(p, "GET", path)["version"] == 7 and sorted(versions) == list(range(1, 8)), "each edit was saved once")
        self.expect(self.answer("floods", self.first, 0) == history, "the history is unchanged")
        firing = [a["rule"] for a in self.settle(None, "GET", "/v1/alerts")[1]["alerts"] if a["key"]["dst_ip"] == STEADY]
        self.expect(list(delivered().values()) == ["firing"] and firing == [rule], "the steady flood has had one alert, which still fires: %s" % delivered())
        errors = []
        for epoch in range(self.first, last + 1):
            (status, a), version = self.answer("floods", epoch), max(v for v, (since, _) in versions.items() if since <= epoch)
            errors += [(epoch, status)] if status != 200 else self.faults_of(a, versions[version][1], self.first) + [(epoch, a["version"], a["contributors"])] * (
                a["version"] != version or devices(a["contributors"]) != self.everyone)
        self.expect(not errors, "%d epochs are answered rightly, by their versions and from every switch, but for %s" % (last + 1 - self.first, errors[:6]))
        self.cancel("floods")
        ask(409, "PATCH", path, {"epsilon": 0.3})

    def add_windows(self):
        specs = {name: dict(MORE[name], window_seconds=seconds) for name, seconds in (("window", 300), ("window-share", 100), ("window-distinct", 60), ("window-top", 45))}
        return {name: self.add(name, spec) for name, spec in specs.items()}

    def long_windows(self):
        """P117 to P120. Every coordinator in turn loses its disk at a close, twice over, while a switch is late. Then all are killed."""
        firsts = self.add_windows()
        for p in self.nodes * 2:
            self.at(4000)
            self.signal(self.switches[1:2], signal.SIGSTOP)
            time.sleep(5)
            self.at(self.random.randrange(4800, 5000))
            self.signal(self.switches[1:2], signal.SIGCONT)
            time.sleep(self.random.uniform(0, 0.5))
            self.lose([p], disks=True)
            time.sleep(4)
        self.lose(self.nodes)
        self.verify_windows(firsts)

    def aggregators(self):
        """P162. The voters take no reports. Each aggregator and each voter in turn loses its disk at a close. Then all aggregators are killed."""
        firsts = self.add_windows()
        for p in self.random.sample(self.nodes, len(self.nodes)):
            self.at(self.random.randrange(-100, 200))
            self.lose([p], disks=True)
            time.sleep(4)
        self.lose(self.nodes[self.args.coordinators:])
        self.verify_windows(firsts)

    def verify_windows(self, firsts):
        last = now() // 5000 + 2
        self.wait(last, 8000)
        for name, first in dict(firsts, plain=self.first, floods=self.first).items():
            self.verify_all(name, first, last)

    def sparse_traces(self):
        """P23, P24 and P127. Traces of each format have a few packets, with idle epochs between. Switches pause and restart. Some records lack fields."""
        routing = dict(key=["src_as", "out_if"], measure="bytes", threshold=share(0.05, "matched"), epsilon=0.1)
        specs = {"sizes": dict(key=["device", "dst_ip"], measure="bytes", threshold=share(0.02), epsilon=0.1),
                 "slow-sum": dict(key=["dst_ip"], measure="packets", threshold=share(0.05), epsilon=0.1, window_seconds=30),
                 "slow-scan": dict(key=["dst_ip"], measure={"distinct": ["src_ip", "dst_port"]}, threshold={"absolute": 4}, epsilon=0.5, window_seconds=60),
                 "routing": dict(routing, filter={"device": [0, 1]})}
        firsts, restarted = {name: self.add(name, spec) for name, spec in list(specs.items())[:3]}, set()
        for attempt in range(40):  # It is rightly refused while switch 1's latest records lack the fields.
            status, reply = self.settle(None, "POST", "/v1/queries", specs["routing"])
            if status == 201:
                self.ids["routing"], self.specs["routing"], firsts["routing"] = reply["id"], specs["routing"], reply["first_epoch"]
                break
            time.sleep(2.5)
        for device, p in enumerate(self.switches):
            self.signal([p], signal.SIGSTOP)
            time.sleep(self.random.uniform(6, 14))
            self.signal([p], signal.SIGCONT)
            self.lose([self.leader()])
            time.sleep(6)
            killed = now() // 5000
            self.lose([p])
            restarted.update((epoch, device) for epoch in range(killed - 1, killed + 4))
        last = now() // 5000 + 5
        self.wait(last, 8000)
        for name in specs:
            self.verify_all(name, firsts[name], last, lambda *report: report not in restarted,
                            lambda *report: name == "routing" and any(x[3] == WITHOUT_ROUTING for x in self.rows(*report)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=NAMES)
    parser.add_argument("--dir")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    args = parser.parse_args(namespace=argparse.Namespace(kinds="none", coordinators=3, switches=4, retention=3600, isolate=False, faults=6))  # Faults set the traces' length.
    args.dir = os.path.abspath(args.dir or tempfile.mkdtemp(prefix="promises-"))
    os.makedirs(args.dir, exist_ok=True)
    if args.scenario == "sparse-traces":
        promise_recorder.records, promise_recorder.write_trace = sparse_records, write_sparse_trace
    scenario = Queries(args)
    scenario.run()
    print("FAILED" if scenario.failures else "PASSED")
    sys.exit(bool(scenario.failures))
