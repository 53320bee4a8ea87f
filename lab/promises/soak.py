#!/usr/bin/env python3
"""An hour of churn and faults on real processes. Passes if memory, disk, wait and upstream bytes stay flat, and no answer stalls.

    lab/promises/soak.py DIR                # from the repository's root; needs about one and a half cores, and jcmd
    lab/promises/soak.py DIR --check        # judges DIR/record.jsonl again

Every second a query is cancelled and a new one offered, and every 10 s a prefix list is replaced, added or removed. Queries have windows,
limits, thresholds by label and early notices. One is edited every 10 s, and an alert rule is replaced every minute. In every ten
minutes one process of switches is paused for three minutes, another is dead for two, and the leader is paused for 5 s.
The coordinators are restarted in turn once, early, since a restart hides growth. The heap is measured by a class histogram,
which collects it first; the histograms are kept in DIR/heap, to show what grew.
"""
import argparse, collections, http.client, http.server, json, os, random, re, signal, statistics, subprocess, sys, threading, time, urllib.parse

STANDING, CYCLE_S, SAMPLE_S = 40, 600, 100
HEAVY_BYTES = 1e8  # A few keys of the default workload have this much in an epoch.
# The last third may exceed the middle third by this share and this amount. Both are plain judgement.
ALLOWED = {"heap": (0.15, 4e6), "resident": (0.15, 32e6), "disk": (0.25, 8e6), "upstream": (0.25, 0), "threads": (0.15, 4), "files": (0.15, 16), "wait ms": (0.25, 50)}
STALL_S = 10  # Twice the leader's pause. The deadline itself is for `check`, on cores that nothing else uses.


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.log("alerts", count=len(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


class Soak:
    def __init__(self, args):
        self.args, self.lab, self.stop, self.lock = args, os.path.join(args.dir, "lab"), threading.Event(), threading.Lock()
        self.file, self.away, self.lists = open(os.path.join(args.dir, "record.jsonl"), "x", buffering=1), set(), ["kept"]

    def log(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps(dict(kind=kind, at=round(time.time() - self.start, 2), **fields)) + "\n")

    def request(self, node, method, path, body=None, key=None, timeout=4):
        connection = http.client.HTTPConnection(urllib.parse.urlparse(node["api"]).netloc, timeout=timeout)
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/json", **({"Idempotency-Key": key} if key else {})}
        connection.request(method, path, body and json.dumps(body), headers)
        return connection.getresponse()

    def call(self, method, path, body=None):
        """Asks one coordinator after another until the outcome is known."""
        key = os.urandom(8).hex()
        while not self.stop.is_set():
            try:
                with self.request(random.choice(self.coordinators), method, path, body, key) as response:
                    if response.status != 503:
                        self.log("call", what=method + " " + path.split("/")[2], status=response.status)
                        return json.load(response) if response.status < 300 else None
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.2)

    def metrics(self, node):
        try:
            with self.request(node, "GET", "/metrics") as response:
                return {k: float(v) for k, v in re.findall(r"^highwater_(\w+) (\S+)$", response.read().decode(), re.M)}
        except (OSError, http.client.HTTPException):
            return {}

    def query(self, r):
        key = r.choice((["dst_ip/24"], ["src_ip"], ["dst_ip", "dst_port"], ["device"], ["dst_ip@kept"], ["src_ip@" + self.lists[-1]]))
        where = r.choice(({}, {"dst_port": [[0, r.randrange(443, 65536)]]}, {"src_port": [443, r.randrange(1024, 65536)]},
                          {"dst_ip": ["%d.0.0.0/3" % (32 * r.randrange(7)), "2001:db8:%x::/48" % r.randrange(65536)]}))
        more, kind = r.choice(({}, {}, {"window_seconds": r.choice((15, 30, 300))}, {"limit": 10})), r.random()
        if kind < 0.2:
            return dict(key=key, filter=where, measure={"distinct": ["src_ip", "dst_ip"]}, threshold={"absolute": r.randrange(5000, 9000)}, epsilon=0.4, **more)
        if kind < 0.25:
            return dict(key=["dst_ip@kept"], filter=where, measure="bytes", threshold={"absolute": HEAVY_BYTES, "by_label": "dst_ip@kept.limit"}, epsilon=0.2)
        if kind < 0.3:
            return dict(key=key, filter=where, measure="bytes", threshold={"absolute": HEAVY_BYTES}, epsilon=0.2, early=True)
        return dict(key=key, filter=where, measure=r.choice(("bytes", "packets")), threshold={"share": r.uniform(0.01, 0.03)}, epsilon=0.2, **more)

    def put_list(self, name, r):
        entries = {"%d.0.0.0/8" % a: "c%d" % r.randrange(10**6) for a in range(224)}
        entries.update({"%d.%d.%d.0/24" % (r.randrange(224), r.randrange(256), r.randrange(256)): "d%d" % r.randrange(50) for _ in range(2000)})
        return self.call("PUT", "/v1/lists/" + name, {"entries": entries, "columns": {"limit": {label: HEAVY_BYTES * r.uniform(0.5, 2) for label in entries.values()}}})

    def churn(self):
        r, standing, step = random.Random(self.args.seed), collections.deque(), 0
        floods = dict(key=["dst_ip/24"], measure="bytes", threshold={"absolute": HEAVY_BYTES}, epsilon=0.2)
        edited, rule = self.call("POST", "/v1/queries", floods)["id"], None
        while not self.stop.wait(1):
            step += 1
            if len(standing) >= STANDING:
                self.call("DELETE", "/v1/queries/" + standing.popleft())
            saved = self.call("POST", "/v1/queries", self.query(r))
            standing.extend([saved["id"]] if saved else [])
            if step % 10 == 5:
                self.call("PATCH", "/v1/queries/" + edited, {"threshold": {"absolute": HEAVY_BYTES * r.uniform(0.5, 2)}})
            if step % 60 == 1:
                if rule:
                    self.call("DELETE", "/v1/alerts/rules/" + rule["id"])
                rule = self.call("POST", "/v1/alerts/rules", dict(query=edited, destination="hook", on_keys=True, on_degraded=True, for_epochs=1, hold_down_epochs=2))
            if step % 30 == 0:
                self.put_list("kept", r)
            elif step % 30 == 10 and self.put_list("list-%d" % step, r):
                self.lists.append("list-%d" % step)
            elif step % 30 == 20 and len(self.lists) > 4 and self.call("DELETE", "/v1/lists/" + self.lists[1]) is not None:
                del self.lists[1]

    def follow(self):
        """Notes for each epoch how many answers came, how many were `ok`, and the longest wait. Changes coordinator after a silence."""
        last = None
        while not self.stop.is_set():
            connection = http.client.HTTPConnection(urllib.parse.urlparse(random.choice(self.coordinators)["api"]).netloc, timeout=0.75)
            try:
                connection.request("GET", "/v1/answers/stream?top=1", headers={"Authorization": "Bearer " + self.token, **({"Last-Event-ID": last} if last else {})})
                for line in connection.getresponse():
                    if line.startswith(b"id:"):
                        event = line[3:].strip().decode()
                    elif line.startswith(b"data:") and line.endswith(b"\n"):
                        answer, last = json.loads(line[5:]), event
                        if answer["revision"] == 0:
                            self.log("answer", query=answer["query"], epoch=answer["epoch"], status=answer["status"], missing=answer["missing"],
                                     wait=round(time.time() - 5 * (answer["epoch"] + 1), 2))
            except (OSError, http.client.HTTPException):
                time.sleep(0.05)
            finally:
                connection.close()

    def sample(self):
        while not self.stop.wait(SAMPLE_S - (time.time() - self.start) % SAMPLE_S):
            for node in self.nodes:
                if node["name"] not in self.away:
                    try:
                        self.measure(node)
                    except (OSError, subprocess.SubprocessError, TypeError) as failure:
                        self.log("unmeasured", name=node["name"], why=repr(failure))

    def measure(self, node):
        name, pid = node["name"], node["pid"]
        status = open("/proc/%d/status" % pid).read()
        figures = dict(resident=1024 * int(re.search(r"VmRSS:\s*(\d+)", status)[1]), threads=int(re.search(r"Threads:\s*(\d+)", status)[1]),
                       files=len(os.listdir("/proc/%d/fd" % pid)))
        histogram = subprocess.run(["jcmd", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", str(pid), "GC.class_histogram"], capture_output=True, text=True, timeout=15).stdout
        with open(os.path.join(self.args.dir, "heap", "%s-%04d.txt" % (name, time.time() - self.start)), "w") as out:
            out.write(histogram)
        figures["heap"] = int(re.search(r"^Total\s+\d+\s+(\d+)", histogram, re.M)[1])
        if "api" in node:
            figures["disk"] = 1024 * int(subprocess.run(["du", "-sk", node["data_dir"]], capture_output=True, text=True).stdout.split()[0])
            figures["received"] = self.metrics(node).get("ingest_received_bytes_total")
        self.log("sample", name=name, pid=pid, log=os.path.getsize(node["log"]), load=os.getloadavg()[0], **figures)

    def fault(self, node, how, seconds):
        self.away.add(node["name"])
        self.log("fault", name=node["name"], how=how.name, seconds=seconds)
        os.kill(node["pid"], how)
        self.stop.wait(seconds)
        if how == signal.SIGSTOP:
            os.kill(node["pid"], signal.SIGCONT)
        else:
            while alive(node):
                time.sleep(0.1)
            with open(node["log"], "a") as log:
                node["pid"] = subprocess.Popen(node["command"], stdout=log, stderr=log, stdin=subprocess.DEVNULL).pid
            while "api" in node and not self.metrics(node).get("ready") and not self.stop.wait(0.5):
                pass
        self.away.discard(node["name"])
        self.log("over", name=node["name"])

    def faults(self):
        def at(second):
            return not self.stop.wait(max(0, self.start + second - time.time()))
        switches = [n for n in self.nodes if n["role"] == "switch"]
        for cycle in range(0, self.args.minutes * 60, CYCLE_S):
            if at(cycle + 30):
                self.fault(switches[1], signal.SIGSTOP, 180)
            if at(cycle + 230):
                self.fault(switches[2], signal.SIGKILL, 120)
            for node in self.coordinators if cycle == 0 else []:
                if not self.stop.wait(20):
                    self.fault(node, signal.SIGTERM, 1)
            if at(cycle + 550):
                for node in [n for n in self.coordinators if self.metrics(n).get("log_leader")][:1]:
                    self.fault(node, signal.SIGSTOP, 5)

    def run(self):
        os.makedirs(os.path.join(self.args.dir, "heap"))
        try:
            subprocess.run(["./highwater", "lab", "up", "--dir", self.lab, "--profile", self.args.workload, "--seed", str(self.args.seed),
                            "--switches-per-process", str(self.args.switches_per_process), "--retention", "120"], check=True)
            cluster = json.load(open(os.path.join(self.lab, "cluster.json")))
            self.token, self.nodes, self.start = cluster["token"], cluster["processes"], time.time()
            self.coordinators = [n for n in self.nodes if "api" in n]
            self.put_list("kept", random.Random(0))
            self.log("steady", query=self.call("POST", "/v1/queries", dict(key=["dst_ip@kept"], measure="bytes", threshold={"share": 0.01}, epsilon=0.2))["id"])
            for measure, threshold in (("bytes", {"share": 0.01}), ({"distinct": ["src_ip"]}, {"absolute": 20_000})):
                self.log("steady", query=self.call("POST", "/v1/queries", dict(key=["dst_ip/24"], measure=measure, threshold=threshold, epsilon=0.4, window_seconds=300))["id"])
            hook = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hook)
            hook.log = self.log
            threading.Thread(target=hook.serve_forever, daemon=True).start()
            self.call("PUT", "/v1/alerts/destinations/hook", dict(kind="webhook", url="http://%s:%d/" % hook.server_address))
            threads = [threading.Thread(target=work, daemon=True) for work in (self.churn, self.follow, self.sample, self.faults)]
            for thread in threads:
                thread.start()
            time.sleep(self.args.minutes * 60 + 15)
            self.log("end", ended=[n["name"] for n in self.nodes if n["name"] not in self.away and not alive(n)], complete=all(t.is_alive() for t in threads[:3]))
        finally:
            self.stop.set()
            time.sleep(1)
            subprocess.run(["./highwater", "lab", "down", "--dir", self.lab])


def alive(node):
    try:
        return open("/proc/%d/stat" % node["pid"]).read().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def check(directory):
    record = collections.defaultdict(list)
    for line in open(os.path.join(directory, "record.jsonl")):
        entry = json.loads(line)
        record[entry["kind"]].append(entry)
    end, answers, series, before = record["end"][0], record["answer"], collections.defaultdict(list), {}
    broken = ["%s ended" % name for name in end["ended"]] + ["a thread of this script failed"] * (not end["complete"])
    upstream = collections.Counter()
    for sample in record["sample"]:
        for what in ALLOWED.keys() & sample.keys():
            series[sample["name"], what].append((sample["at"], sample[what]))
        last, before[sample["pid"]] = before.get(sample["pid"]), sample
        if last and last.get("received") and sample.get("received"):
            upstream[sample["at"] // SAMPLE_S * SAMPLE_S] += (sample["received"] - last["received"]) / (sample["at"] - last["at"])
    series["all switches", "upstream"] = list(upstream.items())
    slowest = {a["epoch"]: (a["at"], 1000 * a["wait"]) for a in sorted(answers, key=lambda a: a["wait"])}
    series["an epoch", "wait ms"] = list(slowest.values())
    print("%-14s %-9s %14s %14s %14s" % ("medians", "", "first third", "middle third", "last third"))
    for (name, what), points in sorted(series.items()):
        thirds = [statistics.median([v for at, v in points if i <= 3 * at / end["at"] < i + 1] or [float("nan")]) for i in range(3)]
        print("%-14s %-9s" % (name, what), *["%14s" % format(v, ",.0f") for v in thirds])
        if not thirds[2] <= thirds[1] * (1 + ALLOWED[what][0]) + ALLOWED[what][1]:
            broken.append("%s: %s is not flat" % (name, what))
    waits = sorted(a["wait"] for a in answers)
    print("calls", dict(collections.Counter("%s %d" % (c["what"], c["status"]) for c in record["call"])))
    print("answers", dict(collections.Counter(a["status"] for a in answers)), "wait: p50 %.2f s, p99 %.2f s, max %.2f s;" % (
        waits[len(waits) // 2], waits[len(waits) * 99 // 100], waits[-1]), "%d of %d epochs had one after 3 s" % (len({a["epoch"] for a in answers if a["wait"] > 3}), len(slowest)))
    print("alerts", sum(a["count"] for a in record["alerts"]), "faults", len(record["fault"]), "load %.0f to %.0f" % (min(s["load"] for s in record["sample"]), max(s["load"] for s in record["sample"])))
    broken += ["an answer waited for %.1f s" % waits[-1]] * (waits[-1] > STALL_S)
    for query in [entry["query"] for entry in record["steady"]]:
        steady = sorted(a["epoch"] for a in answers if a["query"] == query)
        broken += ["the steady query %s lacks an epoch" % query] * (steady != list(range(steady[0], steady[-1] + 1)) or len(steady) < end["at"] // 5 - 4)
    print(*["BROKEN " + b for b in broken], "FAILED" if broken else "PASSED", sep="\n")
    return 1 if broken else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=os.path.abspath)
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--minutes", type=int, default=60, help="a multiple of 30 gives each third the same faults")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--workload", default="demo,switches=91,load=0.25")
    parser.add_argument("--switches-per-process", type=int, default=30, help="at least three processes; by default the fourth has one switch")
    arguments = parser.parse_args()
    if not arguments.check:
        print("seed", arguments.seed, flush=True)
        os.makedirs(arguments.dir, exist_ok=True)
        Soak(arguments).run()
    sys.exit(check(arguments.dir))
