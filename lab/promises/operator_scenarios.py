#!/usr/bin/env python3
"""Scenarios on real processes for offers, the send buffer, mitigation, members and the command line. Keep it beside promise_scenarios.py.

    lab/promises/operator_scenarios.py offers         # from the repository's root; each takes 2 to 5 minutes, and mitigation 13

It exits with 1 if a promise was broken.
"""
import argparse, collections, json, os, re, signal, subprocess, sys, tempfile, time
import promise_recorder
from heap_dump import Heap
from promise_recorder import STANDING, STEADY, T0, now
from promise_scenarios import Scenario

WORKLOADS = {"offers": "demo,switches=5,load=2", "offers-with-room": "demo,switches=5,load=2", "send-buffer": "demo,switches=2,load=10"}
NAMES = "offers offers-with-room send-buffer shared-process mitigation problems command-line members many-keys fast-forced-start late-alert slow-forced-start prompt-forced-start".split()


def few_then_many(seed, switches, device, index):
    """100 sources with 600 destinations each, and from the 16th epoch 22,000 sources with 4 each."""
    sources, each = (0, 0) if index > 21 else (100, 600) if index < 16 else (22_000, 4)
    pairs = [(s, d) for s in range(device, sources, switches) for d in range(each)]
    return [(T0 + 5000 * index + 5000 * i // len(pairs), (100 << 24) + s, (10 << 24) + d, 1, 1, 17, 0, 1, 100, 0, device) for i, (s, d) in enumerate(pairs)]


class Operations(Scenario):
    def highwater(self, *words):
        words = list(words)
        if words[0] == "up" and self.args.scenario in WORKLOADS:
            at = words.index("--traces")
            words[at:at + 4] = ["--profile", "%s,seed=%d" % (WORKLOADS[self.args.scenario], self.args.seed)]
        if words[0] == "up" and self.args.scenario == "shared-process":
            words[words.index("--switches-per-process") + 1] = str(self.args.switches)
        super().highwater(*words)

    def exercise(self, plan):
        if self.args.scenario not in (*WORKLOADS, "many-keys"):
            return super().exercise(plan)
        cluster = json.load(open(os.path.join(self.lab, "cluster.json")))
        self.token, self.failures = cluster["token"], 0
        self.nodes, self.switches = ([p for p in cluster["processes"] if p["role"] == role] for role in ("coordinator", "switch"))
        time.sleep(15)
        getattr(self, self.args.scenario.replace("-", "_"))()

    def lose(self, p, how, seconds=2):
        self.signal([p], how)
        time.sleep(seconds)
        self.signal([p], signal.SIGCONT) if how == signal.SIGSTOP else self.start([p])
        self.all_ready()

    def ask(self, node, body):
        """The whole reply to a new query, from that coordinator if it is able."""
        key = "ask-%d" % self.next("ask")
        for attempt in range(200):
            status, reply = self.call(None, (node + attempt // 20) % len(self.nodes), "POST", "/v1/queries", body, key=key, timeout=15)
            if status not in (None, 503):
                break
            time.sleep(0.2)
        self.log("asked", node=node, body=body, status=status, reply=reply)
        return status, reply

    def costly_query(self):
        r = self.random
        fields = ["src_ip", "dst_ip", "src_ip/24", "dst_ip/24", "dst_ip/16", "src_port", "dst_port", "device"]
        key = list({f.split("/")[0]: f for f in r.sample(fields, r.randint(1, 3))}.values())
        query = dict(key=key, measure=r.choice(("bytes", "packets")), epsilon=r.choice((0.001, 0.01, 0.03, 0.1)), delta=r.choice((1e-6, 1e-12, 1e-2)))
        query["threshold"] = r.choice(({"share": 10 ** r.uniform(-7, -3), "of": r.choice(("total", "matched"))}, {"absolute": 10 ** r.uniform(0, 4)}))
        rest = [f for f in ("src_ip", "dst_ip", "dst_port") if not any(k.startswith(f) for k in key)]
        if rest and r.random() < 0.4:
            query.update(measure={"distinct": [r.choice(rest)]}, threshold={"absolute": r.choice((2, 10, 50, 300))})
        if r.random() < 0.6:
            query["filter"] = r.choice(({"proto": [6]}, {"proto": [17]}, {"dst_port": [[0, r.randrange(80, 60000)]]}, {"device": r.sample(range(5), 2)}))
        return query

    def offers(self, most=12):
        """P38. One client fills the plan with offers, so nobody else takes their room. Some are submitted elsewhere, or after a fault."""
        r, held, tried, end, next_fault = self.random, [], collections.Counter(), time.time() + 200, time.time() + 15
        while time.time() < end:
            time.sleep(0.15)
            node = r.randrange(len(self.nodes))
            status, reply = self.ask(node, self.costly_query())
            offered = {k: v for k, v in (reply.get("offer") or {}).items() if k.startswith("with_") and v} if status == 422 else {}
            if offered:
                form, when = r.choice(sorted(offered)), r.choice(["at once"] * 6 + ["at another coordinator"] * 6 + ["an epoch later"])
                if time.time() > next_fault:
                    how, victim = r.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP)), r.choice((self.leader(), self.nodes[node]))
                    self.lose(victim, how)
                    node, when, next_fault = self.nodes.index(victim), "at a coordinator that was just %s" % ("paused" if how == signal.SIGSTOP else "restarted"), time.time() + 15
                time.sleep(5 if when == "an epoch later" else 0)
                refusal = reply
                status, reply = self.ask(node + (when == "at another coordinator"), r.choice((offered[form]["query"], {"text": offered[form]["text"]})))
                tried[form, when, status] += 1
                if status != 201:
                    self.expect(False, "%s, submitted %s at %d, got %s: %s It was offered with: %s" % (form, when, now(), status, (reply or {}).get("detail"), refusal["detail"]))
            elif status not in (201, 422):
                self.expect(False, "a well-formed query got %s: %s" % (status, reply))
            if status == 201:
                held.append(reply["id"])
            while len(held) > most or held and r.random() < 0.3:
                self.settle(None, "DELETE", "/v1/queries/" + held.pop(r.randrange(len(held))))
        for what, n in sorted(tried.items()):
            print("%4d offers %s, submitted %s, got %s" % (n, *what))
        self.expect(sum(tried.values()) >= 30, "%d offers were submitted" % sum(tried.values()))

    def offers_with_room(self):
        """P38. The same, but each query is cancelled at once."""
        self.offers(0)

    def send_buffer(self):
        """P42. Each switch's live byte arrays, which its frames are, while the coordinators are away."""
        def held(p):
            """With their headers, whoever holds them. Only the empty room in the encoders' arrays is left out."""
            with tempfile.TemporaryDirectory(dir=self.args.dir) as directory:
                subprocess.check_output(["jcmd", str(p["pid"]), "GC.heap_dump", directory + "/heap"])
                heap = Heap(directory + "/heap")
            empty = sum(heap.byte_arrays[sink["bytes"]] - sink["size"] for sink in heap.objects("org.highwater.wire.codec.ByteSink"))
            return sum((16 + length + 7) // 8 * 8 for length in heap.byte_arrays.values()) - empty
        before = [held(p) for p in self.switches]
        for port in range(30):
            query = dict(key=["src_ip", "dst_ip"], measure="bytes", threshold={"share": 0.002}, epsilon=0.02, filter={"dst_port": [[0, 60000 + port]]})
            offer = self.ask(0, query)[1].get("offer", {})
            if offer.get("with_epsilon") or offer.get("with_threshold"):
                self.ask(0, (offer.get("with_epsilon") or offer["with_threshold"])["query"])
        time.sleep(18)
        sizes = [d["stats"]["report_bytes"] for d in self.settle(None, "GET", "/v1/devices")[1]["devices"]]
        print("report bytes an epoch:", sizes)
        most = [0] * len(before)
        paused = min(16, 1 + 2_000_000 // max(sizes))
        for how, epochs in ((signal.SIGSTOP, paused), (signal.SIGKILL, max(paused, 3_000_000 // max(sizes) - paused))):
            self.signal(self.nodes, how)
            for _ in range(epochs):
                time.sleep(5)
                most = [max(m, held(p) - b) for m, p, b in zip(most, self.switches, before)]
            self.expect(max(most) <= 2_500_000, "after %s, the switches' byte arrays had grown by at most %s bytes" % (how.name, most))
        self.start(self.nodes)
        self.all_ready()
        time.sleep(20)
        shown = self.settle(None, "GET", "/v1/devices")[1]["devices"]
        self.expect("epochs_dropped_from_send_buffer" not in json.dumps(shown), "no epoch was dropped: %s" % [d.get("events") for d in shown])
        self.expect(any(d["spooled_bytes"] > 0 for d in shown), "a buffer overflowed to its spool")
        self.expect(all(map(self.alive, self.switches)), "the switches still run")

    def shared_process(self):
        """P42. All switches share one process. Each has sockets of its own, and is counted exactly by itself."""
        def sockets():
            rows = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
            return {tuple(row.split()[2:4]) for row in rows if "pid=%d," % self.switches[0]["pid"] in row}

        def losses():
            return {d["id"]: d["events"].get("connections_lost", 0) for d in self.settle(None, "GET", "/v1/devices")[1]["devices"] if d["id"] != 1}
        n, first = self.args.switches, self.add("ingress", STANDING["ingress"])
        for d in range(n):
            first = self.add("only-%d" % d, dict(STANDING["plain"], threshold={"share": 0.01, "of": "matched"}, filter={"device": [d]}))
        self.wait(first)
        self.lose(self.leader(), signal.SIGKILL)
        time.sleep(15)
        before, lost, retired = sockets(), losses(), now() // 5000
        self.settle(None, "DELETE", "/v1/devices/1")
        time.sleep(12)
        kept = before & sockets()
        self.expect(len(before) >= 2 * n and 2 <= len(before - kept) <= len(self.nodes) and len(kept) >= 2 * (n - 1),  # Each has a home and a standby at least.
                    "%d switches had %d sockets, and %d stayed when one was retired" % (n, len(before), len(kept)))
        self.expect(losses() == lost, "no other switch lost a connection by that")
        for epoch in range(first, now() // 5000 - 1):
            for name in ["ingress", "sources"] + ["only-%d" % d for d in range(n)]:
                self.verify(name, epoch, 1, self.everyone - ({1} if epoch >= retired - 1 else set()))

    def mitigation(self):
        """P72. The leader changes for longer than a lease lasts, and then all coordinators hang. A real GoBGP is read twice a second."""
        def write(name, text):
            with open(os.path.join(self.dir, name), "w") as out:
                out.write(text)
            return out.name

        def read_routes():
            done = subprocess.run(["gobgp", "-u", "127.0.0.1", "-p", str(api), "-j", "global", "rib", "-a", "ipv4"], capture_output=True, text=True)
            if done.returncode == 0:
                seen.append((now(), set(json.loads(done.stdout or "{}") or {})))
                self.log("routes", routes=sorted(seen[-1][1]))

        def await_route(present, seconds):
            start = now()
            while now() < start + 1000 * seconds and (not seen or seen[-1][0] < start or (steady in seen[-1][1]) != present):
                time.sleep(0.2)
            return (now() - start) / 1000

        api, listen, steady, seen = self.args.port, self.args.port + 1, STEADY + "/32", []
        speaker = write("gobgpd.toml", '[global.config]\nas = 64512\nrouter-id = "192.0.2.10"\nport = -1\n')
        log = open(os.path.join(self.dir, "mitigate.log"), "w")
        children = [subprocess.Popen(["gobgpd", "--config-file", speaker, "--api-hosts", "127.0.0.1:%d" % api, "--pprof-disable"], stdout=log, stderr=log)]
        try:
            time.sleep(2)
            secret = write("secret", "0123456789abcdef" * 3)
            children.append(subprocess.Popen(
                ["./highwater", "mitigate", "--announce", "--action", "blackhole", "--owner", "desk", "--listen", "127.0.0.1:%d" % listen, "--gobgp", "127.0.0.1:%d" % api,
                 "--allow", write("may-drop.txt", "198.18.255.0/24\n198.18.0.0/24\n10.0.0.0/8\n"), "--bearer-token-file", secret, "--max-routes", "200"], stdout=log, stderr=log))
            subprocess.run(["./highwater", "alert", "destination", "set", "bgp", "--alertmanager", "http://127.0.0.1:%d" % listen,
                            "--bearer-token-file", secret, "--cluster", self.lab], check=True)
            # The stranger's keys are in 10.0.0.0/8, which is allowed. The owner's floods in 198.18.64.0/24 are not, and its /24s are too wide.
            rules = {"desk": [STANDING["floods"], STANDING["plain"]], "stranger": [dict(STANDING["plain"], key=["dst_ip"], threshold={"share": 0.005}, filter={"dst_ip": ["10.0.0.0/8"]})]}
            for owner, queries in rules.items():
                token = self.settle(None, "POST", "/v1/tokens", dict(owner=owner, role="operator", unlimited=True))[1]["token"]
                for query in queries:
                    id = self.settle(None, "POST", "/v1/queries", query, token=token)[1]["id"]
                    status, _ = self.settle(None, "POST", "/v1/alerts/rules", dict(query=id, destination="bgp", on_keys=True, on_degraded=False, for_epochs=1, hold_down_epochs=3), token=token)
                    assert status == 201
            self.every(0.5, read_routes)
            self.expect(await_route(True, 60) < 60, "the steady flood has a route")
            began, changes = now(), 0
            while now() < began + 320_000:
                self.lose(self.leader(), (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM)[changes % 3], self.random.uniform(2, 6))
                changes += 1
                time.sleep(self.random.uniform(10, 25))
            reads = [routes for at, routes in seen if at > began]
            self.expect(all(steady in routes for routes in reads), "its route was in all %d reads, through %d losses of the leader" % (len(reads), changes))
            self.signal(self.nodes, signal.SIGSTOP)
            took = await_route(False, 330)
            time.sleep(max(0, 300 - took))
            self.expect(took <= 300.5 and not seen[-1][1], "its route went %.1f s after the coordinators hung; left after 5 minutes: %s" % (took, sorted(seen[-1][1])))
            self.signal(self.nodes, signal.SIGCONT)
            took = await_route(True, 120)
            self.expect(took < 120, "it was back %.1f s after they went on" % took)
            ever = set().union(*(routes for _, routes in seen))
            wrong = [p for p in ever if p != steady and not (p.startswith("198.18.0.") and p.endswith("/32"))]
            reasons = collections.Counter(re.findall(r"outside the allowed|does not belong|wider than", open(log.name).read()))
            self.expect(not wrong and len(reasons) == 3, "%d prefixes were dropped, and these were not allowed: %s; ignored: %s" % (len(ever), wrong, dict(reasons)))
        finally:
            for child in reversed(children):
                child.terminate()
                child.wait()

    def problems(self):
        """P51 and P48. Every coordinator names each switch that is missing or late, and only those. Comments keep coming."""
        def gaps(node):
            connection = self.connect(node, 5)
            connection.request("GET", "/v1/answers/stream?query=" + self.ids["floods"], headers={"Authorization": "Bearer " + self.token})
            response, times = connection.getresponse(), []
            while len(times) < 81:
                times += [now()] * response.readline().startswith(b":")
            spans = [b - a for a, b in zip(times, times[1:])]
            self.expect(sum(spans) / 80 <= 255 and max(spans) < 750, "coordinator %d sent a comment every %.0f ms, and at worst after %d" % (node, sum(spans) / 80, max(spans)))

        def compare(absent):
            for node in range(len(self.nodes)):
                shown = self.until(self.nodes[node], "GET", "/v1/devices")["devices"]
                named = {d["id"]: d["problem"] for d in shown if d.get("problem")}
                self.expect(set(named) == absent and {d["id"] for d in shown if not d["connected"]} == absent, "coordinator %d names %s" % (node, named))
        readers = [self.spawn(gaps, node) for node in range(len(self.nodes))]
        self.signal(self.switches[1:2], signal.SIGKILL)
        self.signal(self.switches[2:3], signal.SIGSTOP)
        for reader in readers:
            reader.join()
        compare({1, 2})
        self.lose(self.leader(), signal.SIGKILL)
        time.sleep(12)
        compare({1, 2})
        self.start(self.switches[1:2])
        self.signal(self.switches[2:3], signal.SIGCONT)
        time.sleep(35)
        compare(set())

    def command_line(self):
        """P52. `query watch` follows a query, and `query add` adds others, while each coordinator in turn is lost, and then all."""
        def command(*words):
            return ["./highwater", "query", *words, "--cluster", self.lab, "--timeout", "2m"]
        watch = subprocess.Popen(command("watch", "plain", "--json", "--epochs", "20"), stdout=open(os.path.join(self.dir, "watch.json"), "w"))
        try:
            adds = []
            for n, how in enumerate((signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM, signal.SIGSTOP, signal.SIGKILL, None)):
                adds.append(subprocess.Popen(command("add", "SELECT dst_port HAVING SUM(bytes) > %d%% WITHIN 10%%" % (n + 2), "--name", "added-%d" % n), stdout=subprocess.DEVNULL))
                time.sleep(self.random.uniform(0.3, 2))
                if how:
                    self.lose(self.nodes[n % len(self.nodes)], how, 6)
                else:
                    self.signal(self.nodes, signal.SIGKILL)
                    time.sleep(8)
                    self.start(self.nodes)
                    self.all_ready()
            codes = [p.wait(150) for p in adds + [watch]]
        finally:
            watch.kill()
        names = collections.Counter(q["query"].get("name") for q in self.settle(None, "GET", "/v1/queries")[1]["queries"])
        self.expect(not any(codes) and all(names["added-%d" % n] == 1 for n in range(len(adds))), "exit codes %s, and each query is there once: %s" % (codes, dict(names)))
        read = [(a["epoch"], a["revision"]) for a in map(json.loads, open(os.path.join(self.dir, "watch.json")))]
        epochs = sorted({epoch for epoch, _ in read})
        self.expect(len(set(read)) == len(read) and epochs == list(range(epochs[0], epochs[0] + 20)), "watch printed %d answers of %d epochs, from %d to %d" % (len(read), len(epochs), epochs[0], epochs[-1]))

    def members(self):
        """P61. The leader's machine is replaced, twice. Then a voter is killed."""
        def run(*words):
            subprocess.run(["./highwater", *words], check=True, stdout=subprocess.DEVNULL)
        first, current = now() // 5000, self.nodes
        for node in range(len(self.nodes)):
            self.spawn(self.follow, "all", "/v1/answers/stream?query=" + self.ids["customers"], node)
        for n in (3, 4):
            leader, base = self.leader(), self.args.port + 4 * n
            name, config = leader["name"], leader["command"][-1]
            self.signal([leader], signal.SIGTERM)
            subprocess.run(["rm", "-r", leader["data_dir"]], check=True)
            run("cert", "rotate", "--dir", self.lab + "/tls", "%s/tls/%s.pem" % (self.lab, name))
            where = dict(api=leader["api"], **{k: "127.0.0.1:%d" % (base + i) for i, k in enumerate(("log", "peer", "switches"), 1)})
            text = re.sub(r"- name: %s\n(  .*\n)+" % name, "- %s\n" % json.dumps(dict(where, name=name)), open(config).read())
            with open(config, "w") as out:
                out.write(text)
            self.start([leader])
            self.expect(self.settle(None, "PUT", "/v1/coordinators/" + name, where)[0] == 200, name + " has moved")
            self.until(leader, "GET", "/readyz")
            self.add("after-%d" % n, dict(STANDING["ingress"], epsilon=n / 10))
            time.sleep(15)
        self.signal(current[:1], signal.SIGKILL)
        last = now() // 5000 + 2
        self.wait(last)
        self.file.flush()
        read = {}
        for e in map(json.loads, open(os.path.join(self.dir, "record.jsonl"))):
            if e["kind"] == "event":
                read.setdefault(json.loads(e["data"])["epoch"], e["at"])
        waits = [read.get(epoch, 1e18) - (epoch + 1) * 5000 for epoch in range(first, last + 1)]
        self.expect(max(waits) <= 3000, "%d epochs were read at most %d ms after the close" % (len(waits), max(waits)))
        for epoch in range(first, last + 1):
            self.verify("customers", epoch, 1, revision=0)
        for p in current[1:]:
            self.expect({q["id"] for q in self.until(p, "GET", "/v1/queries")["queries"]} == set(self.ids.values()), p["name"] + " has every query")

    def many_keys(self):
        """P33, as Q-7 breaks it. Traffic inside a distinct count's envelope brings more keys than an answer can list."""
        self.file.flush()
        origin = json.loads(open(os.path.join(self.dir, "record.jsonl")).readline())["origin"]
        status, query = self.ask(0, dict(key=["src_ip"], measure={"distinct": ["dst_ip"]}, threshold={"absolute": 2}, epsilon=0.5))
        self.expect(status == 201, "the query was admitted, so there is something to check: %s" % (query.get("detail") or query["envelope"]))
        if status == 201:
            self.wait(origin + 20)
            self.ids["many"] = query["id"]
            for epoch in range(query["first_epoch"], origin + 21):
                a, pairs = self.answer("many", epoch)[1], 60_000 if epoch < origin + 16 else 88_000
                inside = pairs <= query["envelope"]["total"] and pairs / self.args.switches <= query["envelope"]["busiest_switch"]
                self.expect(a["status"] == "ok" or not inside, "%d pairs, inside the envelope: %s; %s with %d keys %s" % (pairs, inside, a["status"], len(a["keys"]), a.get("reason", "")))

    def fast_forced_start(self):
        """P4, as L-18 broke it. A lone coordinator is forced to start with its clock an hour ahead, and a query is added before any switch is heard."""
        last = self.nodes[-1]
        self.until(last, "GET", "/v1/queries")
        self.signal(self.nodes + self.switches, signal.SIGKILL)
        self.found_alone(last)
        self.start([last], 3_600_000)
        self.until(last, "GET", "/v1/status")
        for _ in range(40):
            status, query = self.call(None, len(self.nodes) - 1, "POST", "/v1/queries", STANDING["ingress"], key="fast")
            if status not in (None, 503):
                break
            time.sleep(0.5)
        ahead = query["first_epoch"] * 5000 - now() if status == 201 else 0
        self.expect(ahead <= 10_000, "the query got %s, and begins %d ms after its reply" % (status, ahead))

    def slow_forced_start(self, held_up=5):
        """P3 and P62. A forced start is held up for 5 s, with a right clock, and the switches are paused for 20 s more."""
        last = self.nodes[-1]
        self.until(last, "GET", "/v1/queries")
        self.signal(self.switches, signal.SIGSTOP)
        self.signal(self.nodes, signal.SIGKILL)
        self.found_alone(last)
        self.start([last])
        for _ in range(6000):
            if self.call(None, len(self.nodes) - 1, "GET", "/readyz")[0]:
                break
            time.sleep(0.01)
        began = now()
        self.signal([last], signal.SIGSTOP)
        time.sleep(held_up)
        self.signal([last], signal.SIGCONT)
        time.sleep(20)
        self.signal(self.switches, signal.SIGCONT)
        self.until(last, "GET", "/v1/queries")
        ready = now()
        time.sleep(20)
        epochs = range((ready + 2500) // 5000 + 1, now() // 5000 - 1)
        got = [self.answer("plain", epoch)[0] for epoch in epochs]
        self.expect(set(got) == {200}, "the start took %d ms, and the epochs that began over 2.5 s after it gave %s" % (ready - began, got))

    def prompt_forced_start(self):
        """The same, with a start that is not held up."""
        self.slow_forced_start(0)

    def late_alert(self):
        """P71. Floods move from switch to switch, and one switch is paused: for 20 s, and then for 52 s. Each flood is one incident."""
        self.settle(None, "PUT", "/v1/alerts/destinations/hook", dict(kind="webhook", url=self.serve_hook("127.0.0.1") + "/hook"))
        self.add_rule(hold_down=2)
        time.sleep(6)
        for seconds in (20, 52):
            began = now()
            self.signal(self.switches[1:2], signal.SIGSTOP)
            time.sleep(seconds)
            self.signal(self.switches[1:2], signal.SIGCONT)
            time.sleep(15)
            self.file.flush()
            told = collections.defaultdict(dict)
            for e in map(json.loads, open(os.path.join(self.dir, "record.jsonl"))):
                for a in e["body"]["alerts"] if e["kind"] == "hook" and e["at"] > began else ():
                    told[a["key"]["dst_ip"]].setdefault(a["id"], (a["incident"], "%s at %d s, since epoch %d" % (a["state"], (e["at"] - began) / 1000, a["since_epoch"] - began // 5000)))
            twice = {key: [text for _, text in alerts.values()] for key, alerts in told.items() if len({incident for incident, _ in alerts.values()}) > 1}
            self.expect(not twice, "after a pause of %d s, these of %d floods made two incidents: %s" % (seconds, len(told), twice))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=NAMES)
    parser.add_argument("--dir")
    parser.add_argument("--seed", type=int, default=7601)
    parser.add_argument("--port", type=int, default=24051, help="the first of 20, for GoBGP, `mitigate` and new coordinators")
    args = parser.parse_args(namespace=argparse.Namespace(kinds="none", coordinators=3, switches=4, retention=3600, isolate=False))
    args.faults = 25 if args.scenario == "mitigation" else 3  # The number of faults only sets the traces' length.
    args.dir = os.path.abspath(args.dir or tempfile.mkdtemp(prefix="promises-"))
    os.makedirs(args.dir, exist_ok=True)
    if args.scenario == "many-keys":
        promise_recorder.records, args.switches = few_then_many, 8
    scenario = Operations(args)
    scenario.run()
    print("FAILED" if scenario.failures else "PASSED")
    sys.exit(bool(scenario.failures))
