#!/usr/bin/env python3
"""Short scenarios on real processes, each aimed at one promise. Keep it beside promise_recorder.py.

    lab/promises/promise_scenarios.py list-outage     # from the repository's root; each takes 1 to 4 minutes

Every answer that it prints has been counted again exactly. It exits with 1 if the promise was broken.
"""
import argparse, base64, json, os, re, shutil, signal, subprocess, sys, tempfile, time
from promise_recorder import STANDING, Recorder, address, count, devices, entries, labeller, now, records


class Scenario(Recorder):
    def open_lab(self):
        cluster = json.load(open(os.path.join(self.lab, "cluster.json")))
        self.token = cluster["token"]
        self.nodes = [p for p in cluster["processes"] if p["role"] == "coordinator"]
        self.switches = [p for p in cluster["processes"] if p["role"] == "switch"]
        self.file.flush()
        self.origin = json.loads(open(os.path.join(self.dir, "record.jsonl")).readline())["origin"]
        self.everyone, self.specs, self.failures = frozenset(range(self.args.switches)), {}, 0

    def exercise(self, _):
        self.open_lab()
        self.put("cust")
        self.put("peers")
        time.sleep(11)
        self.first = max(self.add(name, STANDING[name]) for name in ("plain", "floods", "customers", "in-list", "sources"))
        self.wait(self.first)
        getattr(self, self.args.scenario.replace("-", "_"))()

    def put(self, name):
        self.put_list(name)
        return self.settle(None, "GET", "/v1/lists/" + name)[1]

    def add(self, name, spec):
        status, reply, _ = self.submit(name, spec)
        assert status == 201, reply
        self.specs[name] = spec
        return reply["first_epoch"]

    def wait(self, epoch, after_ms=3000):
        time.sleep(max(0, (epoch + 1) * 5000 + after_ms - now()) / 1000)

    def at(self, ms_into_epoch):
        time.sleep((ms_into_epoch - now()) % 5000 / 1000)

    def expect(self, holds, text):
        self.failures += not holds
        print("held  " if holds else "BROKEN", text, flush=True)

    def answer(self, name, epoch, revision="latest"):
        return self.settle(None, "GET", "/v1/queries/%s/answers/%d?revision=%s" % (self.ids[name], epoch, revision))

    def verify(self, name, epoch, content=None, want=None, revision="latest"):
        """Holds an epoch's last revision to the exact count by that content of the list, and to the switches that it should have."""
        status, a = self.answer(name, epoch, revision)
        if status != 200:
            return self.expect(False, "%s of epoch %d: %s" % (name, epoch, status))
        spec, who = self.specs[name], devices(a["contributors"])
        rows = [x for d in who for x in records(self.args.seed, self.args.switches, d, epoch - self.origin)]
        truth, total = count(spec, rows, {"cust": content and labeller(self.args.seed, "cust", content)})
        threshold = spec["threshold"].get("absolute") or spec["threshold"]["share"] * total
        listed = {tuple(address(v.split("/")[0]) if "_ip" in f and "@" not in f else v for f, v in zip(spec["key"], k["key"])): k for k in a["keys"]}
        errors = ["%s of %s is absent" % (k, v) for k, v in truth.items() if v > (1 + a["epsilon"]) * threshold and k not in listed]
        errors += ["%s is truly %s" % (k, truth[key]) for key, k in listed.items() if not k["lower"] <= truth[key] <= k["upper"]]
        if who and a["total"] not in (None, total):
            errors.append("the total is %s, and truly %s" % (a["total"], total))
        self.expect(not errors and who >= (self.everyone if want is None else want), "%s of epoch %d, revision %d: %s, contributors '%s', lists %s%s" % (
            name, epoch, a["revision"], a["status"], a["contributors"], a.get("lists"), "; WRONG: %s" % errors[:2] if errors else ""))

    def list_outage(self):
        """The coordinators pause for 8 s just after a list was replaced. The switches stay well."""
        for delay in (0, 0.05, 0.15, 0.3, 0.6):
            self.at(1500)
            self.put_list("cust")
            epoch = now() // 5000 + 1
            time.sleep(delay)
            self.signal(self.nodes, signal.SIGSTOP)
            time.sleep(8)
            self.signal(self.nodes, signal.SIGCONT)
            self.all_ready()
            self.wait(epoch, 8000)
            print("paused %d ms after the reply:" % (delay * 1000))
            for name in ("plain", "customers"):
                self.verify(name, epoch, self.serial["cust"])

    def rolling_restart(self):
        """The coordinators restart one at a time, as the runbook says, while one switch's report is late."""
        for restarts in (0, 1, 2, len(self.nodes)):
            self.at(4000)
            epoch = now() // 5000
            self.signal(self.switches[1:2], signal.SIGSTOP)
            self.wait(epoch, 2500)
            for p in self.nodes[:restarts]:
                self.signal([p], signal.SIGTERM)
                self.start([p])
                self.all_ready()
            self.wait(epoch, 18_000)  # When a switch on flow exports would report.
            self.signal(self.switches[1:2], signal.SIGCONT)
            print("%d restarts; switch 1 went on %d ms after the close:" % (restarts, now() - (epoch + 1) * 5000))
            time.sleep(15)
            self.verify("plain", epoch)

    def kill_everything(self):
        """A contributor and all coordinators are killed while one switch's report is late."""
        self.at(4000)
        epoch = now() // 5000
        self.signal(self.switches[1:2], signal.SIGSTOP)
        self.wait(epoch, 3500)
        self.signal(self.nodes + self.switches[2:3], signal.SIGKILL)
        self.start(self.nodes + self.switches[2:3])
        self.all_ready()
        self.wait(epoch, 18_000)
        self.signal(self.switches[1:2], signal.SIGCONT)
        time.sleep(15)
        self.verify("plain", epoch)

    def alert_outage(self):
        """The majority is lost just after an alert fired, for longer than the retention, and then the leader changes. Give --retention 60."""
        def delivered():
            self.file.flush()
            hooks = [json.loads(line) for line in open(os.path.join(self.dir, "record.jsonl")) if '"kind": "hook"' in line]
            return [a for hook in hooks for a in hook["body"]["alerts"]]
        self.settle(None, "PUT", "/v1/alerts/destinations/hook", dict(kind="webhook", url=self.serve_hook("127.0.0.1") + "/hook"))
        rule, leader = self.add_rule(hold_down=2), self.leader()
        lost = [leader] + [p for p in self.nodes if p is not leader][:len(self.nodes) // 2]
        for _ in range(200):
            time.sleep(0.1)
            if delivered():
                break
        time.sleep(1)
        self.signal(lost, signal.SIGKILL)
        time.sleep(self.args.retention + 20)
        self.hook_down = True  # So that the first leader after the outage saves nothing before it is killed too.
        self.start(lost)
        self.all_ready()
        time.sleep(6)
        leader = self.leader()
        self.signal([leader], signal.SIGKILL)
        self.hook_down = False
        self.start([leader])
        self.all_ready()
        time.sleep(20)
        self.remove_rule(rule)
        time.sleep(15)
        self.expect(not self.settle(None, "GET", "/v1/alerts/rules")[1]["rules"], "the rule has ended")
        resolved = {a["incident"] for a in delivered() if a["state"] == "resolved"}
        left = sorted({(a["key"]["dst_ip"], a["since_epoch"]) for a in delivered() if a["incident"] not in resolved})
        self.expect(not left, "%d incidents were resolved; these fired and never were: %s" % (len(resolved), left))

    def switch_clocks(self):
        """Switches restart with wrong clocks. Operators must be shown that, and the others must not be held up."""
        offsets = (10_000, -10_000, 60_000, -60_000, 7_200_000, -7_200_000)[:len(self.switches) - 1]
        self.signal(self.switches[1:], signal.SIGKILL)
        for p, offset in zip(self.switches[1:], offsets):
            self.start([p], offset)
        time.sleep(45)
        for d, offset in zip(self.settle(None, "GET", "/v1/devices")[1]["devices"][1:], offsets):
            self.expect(abs((d.get("clock_offset_ms") or 0) - offset) < 500, "switch %d is off by %d ms, and is shown with %s ms: %s" % (
                d["id"], offset, d.get("clock_offset_ms"), d.get("problem")))
        for epoch in range(now() // 5000 - 6, now() // 5000 - 1):
            for name in ("plain", "customers"):
                self.verify(name, epoch, 1, {0})

    def revoked_stream(self):
        """A token is revoked while the coordinator that streams to it is paused."""
        for attempt in range(4):
            token, leader = self.settle(None, "POST", "/v1/tokens", dict(owner="ana", role="viewer"))[1], self.leader()
            node = next(p for p in self.nodes if p is not leader)
            reader = self.spawn(self.stream, token["id"], self.nodes.index(node), "/v1/answers/stream", None, 60, 60, token["token"])
            time.sleep(1)
            self.signal([node], signal.SIGSTOP)
            revoked = self.call(None, self.nodes.index(leader), "DELETE", "/v1/tokens/" + token["id"])[1]["revoked_at_ms"]
            time.sleep(11)
            self.signal([node], signal.SIGCONT)
            reader.join(20)
            self.all_ready()
            self.file.flush()
            events = [e for e in map(json.loads, open(os.path.join(self.dir, "record.jsonl"))) if e["kind"] == "event" and e["name"] == token["id"]]
            later = [e for e in events if json.loads(e["data"])["published_at_ms"] > revoked + 1000]
            self.expect(not later, "the revoked token read %d answers that were published after its revocation" % len(later))

    def list_again(self):
        """A list is removed and made again, with the same name and version, while a switch is paused."""
        for name in ("customers", "in-list", "sources"):
            self.cancel(name)
        self.signal(self.switches[:1], signal.SIGSTOP)
        while self.settle(None, "DELETE", "/v1/lists/cust")[0] == 409:
            time.sleep(0.5)
        print("the list is back as version", self.put("cust")["version"])
        first = max(self.add(name + "-2", STANDING[name]) for name in ("customers", "in-list", "sources"))
        self.wait(first, 0)
        self.signal(self.switches[:1], signal.SIGCONT)
        self.wait(first + 2, 5000)
        for epoch in range(first, first + 3):
            for name in ("customers-2", "in-list-2", "sources-2"):
                self.verify(name, epoch, self.serial["cust"], self.everyone - ({0} if epoch < first + 2 else set()))

    def restore(self):
        """Every disk is lost. The switches run on, with the plan and the lists that came after the backup."""
        ana = self.settle(None, "POST", "/v1/tokens", dict(owner="ana", role="operator"))[1]
        backup, saved = self.settle(None, "GET", "/v1/backup")[1], self.serial["cust"]
        print("the lost cluster has version", self.put("cust")["version"])
        lost = max(self.add(name, STANDING[name]) for name in ("ingress", "matched", "one-label"))
        self.wait(lost)
        cluster = self.answer("plain", lost)[1]["cluster"]
        self.signal(self.nodes, signal.SIGKILL)
        for p in self.nodes:
            shutil.rmtree(p["data_dir"])
            subprocess.run(["./highwater", "coordinator", "init", "--config", p["command"][-1]], check=True, stdout=subprocess.DEVNULL)
        self.start(self.nodes)
        self.all_ready()
        status, reply = self.settle(None, "POST", "/v1/restore", backup)
        self.expect(status == 200, "restore: %s" % reply)
        first = reply["first_epoch"]
        self.expect(self.settle(None, "GET", "/v1/me", token=ana["token"])[0] == 401, "a token of the backup is suspended")
        self.settle(None, "POST", "/v1/tokens/%s/enable" % ana["id"])
        self.expect(self.settle(None, "GET", "/v1/me", token=ana["token"])[0] == 200, "it is valid once enabled")
        self.expect(self.answer("plain", lost)[0] == 410, "an earlier epoch is 410")
        again = self.settle(None, "POST", "/v1/queries", dict(STANDING["plain"], name="plain"), key="plain")
        self.expect(again[0] == 201 and again[1]["id"] == self.ids["plain"], "an idempotency key of the backup gives its query")
        self.wait(first)
        self.expect(self.answer("plain", first)[1]["cluster"] != cluster, "later answers name another cluster")
        changed = self.put("cust")
        print("the new cluster has version", changed["version"])
        old_ids = set(self.ids.values())
        start = max(self.add(name, STANDING[name]) for name in ("some-devices", "entrances"))
        self.expect(not old_ids & {self.ids["some-devices"], self.ids["entrances"]}, "no id is used again")
        last = max(start, changed["first_epoch"]) + 1
        self.wait(last)
        for epoch in range(first, last + 1):
            for name in ("plain", "customers", "in-list", "sources") + (("some-devices", "entrances") if epoch >= start else ()):
                self.verify(name, epoch, saved if epoch < changed["first_epoch"] else self.serial["cust"])

    def retire(self):
        """A switch is retired and enrolled again, each time just before the leader is killed."""
        start = now() // 5000
        for method in ("DELETE", "PUT", "DELETE", "PUT"):
            leader = self.leader()
            self.at(4950)
            self.expect(self.settle(None, method, "/v1/devices/1")[0] == 200, "%s of switch 1 in epoch %d" % (method, now() // 5000))
            self.signal([leader], signal.SIGKILL)
            time.sleep(1)
            self.start([leader])
            self.all_ready()
            time.sleep(5)
        end = now() // 5000 + 1
        self.wait(end)
        for epoch in range(start, end + 1):
            for name in ("plain", "customers"):
                self.verify(name, epoch, 1, self.everyone - ({1} if epoch < end else set()))

    def offline(self, node, *words):
        return subprocess.check_output(["./highwater", "coordinator", *words, "--config", node["command"][-1]], text=True, stderr=subprocess.DEVNULL)

    def found_alone(self, node):
        """Founds a cluster of that one coordinator from its disk, and goes on with the new token."""
        with open(node["command"][-1], "r+") as file:
            text = re.sub(r"- name: (?!%s\n).*\n(  .*\n)+" % node["name"], "", file.read())
            file.seek(0)
            file.write(text)
            file.truncate()
        self.token = self.offline(node, "recover", "--accept-data-loss").split()[-1]

    def force(self, node):
        self.found_alone(node)
        self.start([node])
        self.until(node, "GET", "/readyz")

    def until(self, node, method, path, body=None):
        """Asks one coordinator until it agrees."""
        for _ in range(300):
            status, reply = self.call(None, self.nodes.index(node), method, path, body)
            if status in (200, 201):
                return reply
            time.sleep(0.2)
        sys.exit("BROKEN %s %s at %s is still %s: %s\nFAILED" % (method, path, node["name"], status, reply))

    def streamed(self, node):
        """Every event that a coordinator has, by its id."""
        name = "replay:%d" % self.next("replay")
        self.stream(name, self.nodes.index(node), "/v1/answers/stream?from_epoch=%d" % self.first, seconds=1.5)
        self.file.flush()
        return {e["id"]: e["data"] for e in map(json.loads, open(os.path.join(self.dir, "record.jsonl"))) if e["kind"] == "event" and e["name"] == name}

    def forced_start(self):
        """One coordinator misses a new query, a cancel and a list's version. The others are lost, and it is forced to start."""
        *lost, last = self.nodes
        self.until(last, "GET", "/v1/queries/%s/answers/%d" % (self.ids["plain"], self.first))
        self.signal([last], signal.SIGKILL)
        self.put("cust")
        epoch = self.add("ingress", STANDING["ingress"])
        self.wait(epoch)
        published = self.answer("plain", epoch, 0)[1]
        self.cancel("plain")
        time.sleep(6)
        seen = self.streamed(lost[0])
        self.signal(lost, signal.SIGKILL)
        self.force(last)
        start = self.add("some-devices", STANDING["some-devices"])
        self.expect(self.ids["some-devices"] != self.ids["ingress"], "the lost query was %s, and the next is %s" % (self.ids["ingress"], self.ids["some-devices"]))
        self.wait(start + 3)
        for name in ("plain", "floods", "customers", "in-list", "sources", "some-devices"):
            for later in range(start, start + 4):
                self.verify(name, later, 1, None if later >= start + 2 else set())
        status, again = self.answer("plain", epoch, 0)
        self.expect(status == 410 or again == published, "an answer that only the lost disks held is the same or gone: %s" % status)
        self.expect(self.answer("plain", start)[1]["cluster"] != published["cluster"], "later answers name another cluster")
        after = self.streamed(last)
        changed = [id for id in seen if after.get(id, seen[id]) != seen[id]]
        self.expect(seen and after and not changed, "%d of %d stream ids have a new meaning" % (len(changed), len(seen)))

    def revoked_coordinator(self):
        """A coordinator is removed and revoked. Its holder forces it to start, and the others restart in turn while it runs."""
        *honest, thief = self.nodes
        self.until(thief, "GET", "/v1/queries")
        self.signal([thief], signal.SIGKILL)
        serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", "%s/tls/%s.pem" % (self.lab, thief["name"])], text=True).strip()[7:]
        signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", "%s/tls/ca.key" % self.lab], input=b"highwater revoke %x" % int(serial, 16))
        self.until(honest[0], "PUT", "/v1/revocations/" + serial, {"signature": base64.b64encode(signature).decode()})
        start = self.add("ingress", STANDING["ingress"])
        token = self.token
        self.found_alone(thief)
        self.start([thief])
        for _ in range(300):  # It leads its own cluster, but is never ready, since the switches refuse it.
            leader = self.until(thief, "GET", "/v1/status").get("leader")
            if leader:
                break
            time.sleep(0.2)
        self.expect(leader == thief["name"], "the revoked coordinator leads a cluster of its own, so there is something to check")
        self.nodes, self.token = honest, token
        for restarted in honest[:2]:
            self.signal([restarted], signal.SIGTERM)
            self.start([restarted])
            time.sleep(20)
            for node, p in enumerate(honest):
                status, reply = self.call(None, node, "GET", "/v1/queries")
                self.expect(status == 200 and {q["id"] for q in reply["queries"]} == set(self.ids.values()), "%s has every query: %s" % (p["name"], status))
                status, reply = self.call(None, node, "GET", "/v1/revocations")
                self.expect(status == 200 and reply["serials"], "%s has the revocation: %s" % (p["name"], reply))
            if self.failures:
                return
        end = now() // 5000
        self.wait(end)
        for epoch in range(start, end + 1):
            for name in ("ingress", "customers"):
                self.verify(name, epoch, 1, None if epoch == end else set())

    def changes_through_a_pause(self):
        """The command line gives a change up at a paused coordinator and makes it elsewhere. A later change must outlast the pause."""
        def highwater(order, *words, text=None):
            done = subprocess.run(["./highwater", *words, "--cluster", self.lab, "-c", ",".join(p["api"] for p in order)], input=text, text=True, capture_output=True)
            assert done.returncode == 0, done

        def import_list(order):
            rows = entries(self.args.seed, "cust", self.next("cust")).items()
            highwater(order, "lists", "import", "cust", "-", text="".join("%s,%s\n" % row for row in rows if not row[0].startswith("11.")))

        def import_spare(order):
            highwater(order, "lists", "import", "spare", "-", text="192.0.2.0/24,new\n")

        def read(path):
            return self.settle(None, "GET", path)[1]

        def rules():
            return [r["id"] for r in read("/v1/alerts/rules")["rules"] if r["state"] == "standing"]

        self.settle(None, "PUT", "/v1/alerts/destinations/hook", dict(kind="webhook", url=self.serve_hook("127.0.0.1") + "/hook"))
        import_spare(self.nodes)
        cases = {
            "a list imported twice": (import_list, import_list, lambda: read("/v1/lists/cust")["entries"]["10.0.0.0/16"] == "n%d-c0" % self.serial["cust"]),
            "a list removed, then imported": (lambda o: highwater(o, "lists", "remove", "spare"), import_spare, lambda: "entries" in read("/v1/lists/spare")),
            "a switch retired, then enrolled": (lambda o: highwater(o, "devices", "retire", "1"), lambda o: highwater(o, "devices", "enrol", "1"),
                                                lambda: 1 in [d["id"] for d in read("/v1/devices")["devices"]]),
            "a rule added, then removed": (lambda o: highwater(o, "alert", "add", self.ids["floods"], "--to", "hook", "--on", "keys"),
                                           lambda o: [highwater(o, "alert", "remove", r["id"]) for r in self.until(o[0], "GET", "/v1/alerts/rules")["rules"]], lambda: not rules())}
        for paused in self.nodes[:2]:
            others = [p for p in self.nodes if p is not paused]
            for name, (first, second, holds) in cases.items():
                self.signal([paused], signal.SIGSTOP)
                try:
                    first([paused] + others)
                    second(others)
                finally:
                    self.signal([paused], signal.SIGCONT)
                time.sleep(2.5)
                held = holds()
                self.expect(held, "%s while %s was paused: the second change stands" % (name, paused["name"]))
                if not held:
                    second(self.nodes)
        epoch = now() // 5000 + 2
        self.wait(epoch)
        for name in ("plain", "customers", "in-list", "sources"):
            self.verify(name, epoch, self.serial["cust"])

    def list_failover(self):
        """A list changes while one coordinator is paused. It wakes just as another is killed."""
        names = ["customers", "sources", "matched", "one-label"]
        self.wait(max(self.add(name, STANDING[name]) for name in names[2:]))
        stays, lost, away = self.nodes[0], self.nodes[1:1 + len(self.nodes) // 2], self.nodes[-1]
        for _ in range(4):
            self.at(2000)
            first, before = now() // 5000, self.serial["cust"]
            self.signal([away], signal.SIGSTOP)
            time.sleep(1.5)
            small = {p: label for p, label in entries(self.args.seed, "cust", self.next("cust")).items() if not p.startswith("11.")}
            changed = self.until(stays, "PUT", "/v1/lists/cust", {"entries": small})["first_epoch"]
            self.wait(first + 2, 4500)
            self.signal(lost, signal.SIGKILL)
            time.sleep(0.6)
            self.signal([away], signal.SIGCONT)
            time.sleep(10)
            self.start(lost)
            self.all_ready()
            for epoch in range(first, first + 5):
                for name in names:
                    revisions = self.answer(name, epoch)[1].get("revision", 0)
                    for revision in range(revisions + 1):
                        self.verify(name, epoch, self.serial["cust"] if epoch >= changed else before, None if revision == revisions else set(), revision)

    def restarted_admission(self):
        """The busiest switch is away while a coordinator restarts. That one must still count its traffic when it admits a query."""
        self.signal(self.switches[:1], signal.SIGKILL)
        self.signal(self.nodes[:1], signal.SIGKILL)
        self.start(self.nodes[:1])
        self.all_ready()
        time.sleep(3)
        spec = dict(STANDING["plain"], filter={"proto": [6]})
        envelopes = [self.until(p, "POST", "/v1/queries", dict(spec, key=[key]))["envelope"] for p, key in zip(self.nodes, ("src_port", "dst_port"))]
        self.start(self.switches[:1])
        self.expect(envelopes[0]["busiest_switch"] > 0.8 * envelopes[1]["busiest_switch"], "the restarted coordinator gives the envelope %s, and another %s" % tuple(envelopes))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=[n.replace("_", "-") for n, f in vars(Scenario).items() if f.__doc__ and callable(f) and n not in ("verify", "until", "streamed")])
    parser.add_argument("--dir")
    parser.add_argument("--seed", type=int, default=7501)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--switches", type=int, default=4)
    parser.add_argument("--retention", type=int, default=3600)
    parser.add_argument("--isolate", action="store_true")
    args = parser.parse_args(namespace=argparse.Namespace(kinds="none", faults=12))  # The number of faults only sets the traces' length.
    args.dir = os.path.abspath(args.dir or tempfile.mkdtemp(prefix="promises-"))
    os.makedirs(args.dir, exist_ok=True)
    scenario = Scenario(args)
    scenario.run()
    print("FAILED" if scenario.failures else "PASSED")
    sys.exit(bool(scenario.failures))
