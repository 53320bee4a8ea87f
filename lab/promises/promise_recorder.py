#!/usr/bin/env python3
"""Records what clients send and get while nodes fail, for the promises that `lab check` leaves out, and checks it.

    lab/promises/promise_recorder.py --seed 7401                       # from the repository's root; about 6 minutes
    sudo lab/promises/promise_recorder.py --seed 7402 --coordinators 5 --isolate
    lab/promises/promise_recorder.py --all-queries                     # with windows, edits, limits, notices and more fields
    lab/promises/promise_recorder.py --check DIR                       # check a record again

It writes its own IPFIX traces, starts a lab with every node in its own process, and uses only the HTTP API. Just before
each fault it replaces a prefix list, issues and revokes tokens, adds and removes alert rules, submits and cancels
queries, and collects a 422. Every answer is counted again exactly. It exits with 1 if a promise was broken.
The rows that each check covers are named in PROMISES.md.
"""
import argparse, bisect, collections, functools, http.client, http.server, ipaddress, itertools, json, operator, os, random, re
import shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, urllib.parse

T0 = 1_700_000_000_000
V6 = 1 << 128  # Marks an IPv6 address, so that one integer names either family.
FLOOD = int(ipaddress.ip_address("198.18.0.0"))
STEADY = "198.18.255.255"
FIELD = {"src_ip": 1, "dst_ip": 2, "src_port": 3, "dst_port": 4, "proto": 5, "in_if": 9, "device": 10}
HOLD_DOWN = 2
DERIVED = {"src_as": lambda x: 64500 + x[1] % 7, "dst_as": lambda x: 4_200_000_000 + x[2] % 5, "out_if": lambda x: x[4] % 9}
KINDS = ("kill-leader kill-follower kill-minority kill-majority kill-all term-leader pause-leader pause-majority empty-disk old-disk "
         "kill-switch pause-switch twin-switch late-and-kill clock-coordinator clock-switch hook-down").split()
CUTS = "cut-leader cut-minority cut-switch cut-outbound".split()
LONG = ["long-outage", "clock-hours", "clock-and-kill"]  # Only when --kinds names them.


def now():
    return int(time.time() * 1000)


# ---------------------------------------------------------------- traffic and its exact count

def address(text):
    a = ipaddress.ip_address(text)
    return int(a) + (V6 if a.version == 6 else 0)


def records(seed, switches, device, index):
    """(time, src, dst, src_port, dst_port, proto, flags, packets, bytes, in_if, device) of one switch's epoch."""
    r = random.Random("%d/%d/%d" % (seed, device, index))
    start, out = T0 + 5000 * index, []
    for _ in range(1500 if device == 0 else 600):
        a, b, s = int(16 * r.random() ** 2), int(16 * r.random() ** 2), int(3000 * r.random() ** 2)
        if r.random() < 0.15:
            src, dst = V6 + (0x20010DB9 << 96) + s, V6 + (0x20010DB8 << 96) + (a << 80) + (b << 64) + r.randrange(4)
        else:
            src, dst = (100 << 24) + s * 67, (10 << 24) + (a << 16) + (b << 8) + r.randrange(4)
        packets = 1 + int(40 * r.random() ** 4)
        at = r.choice((0, 4999)) if r.random() < 0.02 else r.randrange(5000)
        out.append((start + at, src, dst, r.choice((53, 80, 443, 123, 5000 + s % 50)), r.choice((22, 25, 80, 443, 8080)),
                    r.choice((6, 6, 17)), 0, packets, packets * r.randrange(60, 1500), int(6 * r.random() ** 2), device))
    floods = [address(STEADY)]
    for first in range(max(0, index - 2), index + 1):  # A flood starts in every epoch, each at a new address.
        f = random.Random("%d/flood/%d" % (seed, first))
        length, where = f.randint(1, 3), f.choice((None, f.randrange(switches)))
        if index < first + length and where in (None, device):
            floods.append(FLOOD + first)
        if [f.randrange(switches) for _ in range(3)][index - first] == device:  # This one enters somewhere else in each epoch.
            floods.append(FLOOD + 0x4000 + first)
    for dst in floods:
        out += [(start + 250 + 500 * i, (100 << 24) + i, dst, 19, 9, 17, 0, 50, 60_000, 1, device) for i in range(10)]
    out.sort()
    return out


def write_trace(path, seed, switches, device, epochs):
    common = [(7, 2), (11, 2), (4, 1), (6, 1), (2, 4), (1, 4), (10, 4), (16, 4), (17, 4), (14, 4)]
    sets = b""
    for number, addresses in ((256, [(8, 4), (12, 4)]), (257, [(27, 16), (28, 16)])):
        fields = [(153, 8)] + addresses + common
        sets += struct.pack(">HH", number, len(fields)) + b"".join(struct.pack(">HH", *f) for f in fields)
    sequence = 0
    with open(path, "wb") as out:
        def message(body):
            out.write(struct.pack(">HHIII", 10, 16 + len(body), T0 // 1000, sequence, 1) + body)
        message(struct.pack(">HH", 2, 4 + len(sets)) + sets)
        for index in range(epochs):
            rows = records(seed, switches, device, index)
            for i in range(0, len(rows), 500):
                body = []
                for x in rows[i:i + 500]:
                    size = 16 if x[1] >= V6 else 4
                    data = (struct.pack(">Q", x[0]) + (x[1] % V6).to_bytes(size, "big") + (x[2] % V6).to_bytes(size, "big")
                            + struct.pack(">HHBBIIIIII", *x[3:10], *[get(x) for get in DERIVED.values()]))
                    body.append(struct.pack(">HH", 257 if size == 16 else 256, 4 + len(data)) + data)
                message(b"".join(body))
                sequence += len(body)


def entries(seed, name, n):
    """The nth content of a list. Its labels name n, so an answer shows which content it was measured by."""
    r = random.Random("%d/%s/%d" % (seed, name, n))
    label = lambda: "fixed" if r.random() < 0.2 else "n%d-c%d" % (n, r.randrange(8))
    if name == "peers":
        return {"100.%d.%d.0/18" % (i // 4, i % 4 * 64): label() for i in range(13) if i == 0 or r.random() < 0.8}
    out = {"10.0.0.0/24": "fixed", "10.0.0.0/16": "n%d-c0" % n}
    for a in range(1, 16):
        if r.random() < 0.7:
            out["10.%d.0.0/16" % a] = label()
        if r.random() < 0.5:
            out["10.%d.%d.0/24" % (a, r.randrange(4))] = label()
        if r.random() < 0.5:
            out["2001:db8:%x::/48" % a] = label()
    for i in range(r.choice((0, 0, 3000, 20000))):
        out["11.%d.%d.%d/32" % (i >> 8, i & 255, r.randrange(256))] = label()
    return out


def limits(n):
    """The column of the nth content. Every third label has no value."""
    return {"n%d-c%d" % (n, c): 100_000 * (1 + (n + c) % 8 if c else 1) for c in range(8) if c % 3 < 2}


@functools.lru_cache(None)
def network(text):
    n = ipaddress.ip_network(text)
    return address(str(n.network_address)), n.max_prefixlen - n.prefixlen


@functools.lru_cache(64)
def labeller(seed, name, n):
    table = {network(p): label for p, label in entries(seed, name, n).items() if not p.startswith("11.")}
    shifts = sorted({shift for _, shift in table})

    @functools.lru_cache(None)
    def label(a):
        return next((table[k] for k in ((a >> s << s, s) for s in shifts if s <= 32 or a >= V6) if k in table), None)
    return label


def getter(field, lists):
    if "@" in field:
        i, label = FIELD[field.split("@")[0]], lists[field.split("@")[1]]
        return lambda x: label(x[i])
    if "/" in field:
        i, bits = FIELD[field.split("/")[0]], int(field.split("/")[1])
        return lambda x: x[i] >> (128 - 2 * bits) << (128 - 2 * bits) if x[i] >= V6 else x[i] >> (32 - bits) << (32 - bits)
    return DERIVED.get(field) or operator.itemgetter(FIELD[field])


def matcher(field, values, lists):
    if field.endswith("_ip") and values[0].startswith("@"):
        label = getter(field + values[0], lists)
        return lambda x: label(x) is not None
    get = getter(field, lists)
    if field.endswith("_ip"):
        nets = [network(v) for v in values]
        return lambda x: any(get(x) >> s << s == a for a, s in nets)
    return lambda x: get(x) in values


def count(query, rows, lists):
    """The true value of every key, and the total that a share is taken of."""
    return count_window(query, [(rows, lists)])


def count_window(query, epochs):
    """The same over several epochs, each with its rows and its lists."""
    column = 7 if query["measure"] == "packets" else 8
    truth, pairs = collections.Counter(), set()
    for rows, lists in epochs:
        conditions = dict(query.get("filter", {}))
        for field, values in conditions.pop("not", {}).items():
            rows = list(itertools.filterfalse(matcher(field, values, lists), rows))
        for field, values in conditions.items():
            rows = list(filter(matcher(field, values, lists), rows))
        key = [getter(f, lists) for f in query["key"]]
        keyed = [(k, x) for k, x in ((tuple([g(x) for g in key]), x) for x in rows) if None not in k]
        if isinstance(query["measure"], dict):
            what = [getter(f, lists) for f in query["measure"]["distinct"]]
            pairs.update((k, tuple([g(x) for g in what])) for k, x in keyed)
        else:
            for k, x in keyed:
                truth[k] += x[column]
    truth.update(k for k, _ in pairs)
    return truth, sum(truth.values()) if query["threshold"].get("of") == "matched" else sum(x[column] for rows, _ in epochs for x in rows)


def share(s, of="total"):
    return {"share": s, "of": of}


STANDING = {
    "plain": dict(key=["dst_ip/24"], measure="bytes", threshold=share(0.01), epsilon=0.1),
    "floods": dict(key=["dst_ip"], measure="bytes", filter={"dst_ip": ["198.18.0.0/16"]}, threshold={"absolute": 250_000}, epsilon=0.2),
    "customers": dict(key=["dst_ip@cust"], measure="bytes", threshold=share(0.02), epsilon=0.1),
    "matched": dict(key=["dst_ip@cust"], measure="packets", threshold=share(0.05, "matched"), epsilon=0.05),
    "in-list": dict(key=["src_port"], measure="bytes", filter={"dst_ip": ["@cust"]}, threshold=share(0.05, "matched"), epsilon=0.1),
    "one-label": dict(key=["dst_ip/24"], measure="bytes", filter={"dst_ip@cust": ["fixed"]}, threshold=share(0.05, "matched"), epsilon=0.1),
    "sources": dict(key=["dst_ip@cust"], measure={"distinct": ["src_ip"]}, threshold={"absolute": 200}, epsilon=0.25),
    "two-lists": dict(key=["src_ip@peers", "dst_ip@cust"], measure="bytes", threshold=share(0.01), epsilon=0.2),
    "ingress": dict(key=["device", "in_if"], measure="bytes", threshold=share(0.02), epsilon=0.1),
    "some-devices": dict(key=["in_if"], measure="packets", filter={"device": [1, 2], "in_if": [0, 1, 3]}, threshold=share(0.1, "matched"), epsilon=0.1),
    "entrances": dict(key=["dst_ip/16"], measure={"distinct": ["device", "in_if"]}, threshold={"absolute": 20}, epsilon=0.25),
}
FLOODED = {"dst_ip": ["198.18.0.0/16"]}
MORE = {  # With --all-queries.
    "window": dict(key=["dst_ip"], measure="bytes", filter=FLOODED, threshold={"absolute": 1_500_000}, epsilon=0.2, window_seconds=60),
    "window-share": dict(key=["dst_ip/24"], measure="packets", threshold=share(0.01), epsilon=0.1, window_seconds=20),
    "window-labels": dict(key=["dst_ip@cust"], measure="bytes", threshold=share(0.02, "matched"), epsilon=0.1, window_seconds=15),
    "window-distinct": dict(key=["dst_ip/16"], measure={"distinct": ["src_ip"]}, threshold={"absolute": 600}, epsilon=0.25, window_seconds=20),
    "window-top": dict(key=["src_port"], measure="bytes", threshold={"absolute": 1_000_000}, epsilon=0.2, window_seconds=15, limit=3),
    "by-label": dict(key=["dst_ip@cust"], measure="bytes", threshold={"absolute": 700_000, "by_label": "dst_ip@cust.limit"}, epsilon=0.1),
    "by-host": dict(key=["dst_ip"], measure="bytes", threshold={"absolute": 700_000, "by_label": "dst_ip@cust.limit"}, epsilon=0.2),
    "top": dict(key=["dst_ip/24"], measure="bytes", threshold=share(0.005), epsilon=0.1, limit=5),
    "excluding": dict(key=["dst_port"], measure="bytes", filter={"not": {"dst_ip": ["@cust"], "src_port": [53]}}, threshold=share(0.05, "matched"), epsilon=0.1),
    "routing": dict(key=["src_as", "out_if"], measure="bytes", filter={"dst_as": [4_200_000_001, 4_200_000_003]}, threshold=share(0.02, "matched"), epsilon=0.1),
    "early": dict(key=["dst_ip"], measure="bytes", filter=FLOODED, threshold={"absolute": 550_000}, epsilon=0.2, early=True),  # Floods at one switch fall just short.
    "edited": dict(key=["dst_ip/16"], measure="bytes", filter={"proto": [6]}, threshold={"absolute": 2_000_000}, epsilon=0.1, window_seconds=20),
}
FLOODS_AS_TEXT = "SELECT dst_ip WHERE dst_ip IN (198.18.0.0/16) HAVING SUM(bytes) > 400 kbps WITHIN 20% NAMED 'floods'"


def devices(text):
    out = set()
    for part in filter(None, text.split(",")):
        low, _, high = part.partition("-")
        out.update(range(int(low), int(high or low) + 1))
    return frozenset(out)


def reports(answer):
    """The (epoch, switch) of each report that an answer counts."""
    return {(e, d) for e in range(answer["window_start_epoch"], answer["epoch"] + 1)
            for d in devices(answer["contributors"]) - devices(answer["gaps"].get(str(e), ""))}


# ---------------------------------------------------------------- recording

class Recorder:
    def __init__(self, args):
        self.args, self.dir, self.lab = args, args.dir, os.path.join(args.dir, "lab")
        self.random, self.lock, self.stop = random.Random(args.seed), threading.Lock(), threading.Event()
        self.quiet = threading.Event()
        self.file = open(os.path.join(self.dir, "record.jsonl"), "w")
        self.ids, self.serial, self.children = {}, collections.Counter(), {}
        self.live, self.revoked, self.rules, self.churn, self.fillers, self.refused, self.retries = [], [], [], [], [], [], []
        self.list_locks = {"cust": threading.Lock(), "peers": threading.Lock()}
        self.hook_down, self.edit_lock = False, threading.Lock()

    def log(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps(dict(kind=kind, at=now(), **fields)) + "\n")

    def next(self, name):
        with self.lock:
            self.serial[name] += 1
            return self.serial[name]

    def spawn(self, work, *args):
        thread = threading.Thread(target=work, args=args, daemon=True)
        thread.start()
        return thread

    def every(self, seconds, work, *args, until=None):
        def loop():
            while not (until or self.stop).wait(seconds):
                work(*args)
        return self.spawn(loop)

    def highwater(self, *words):
        subprocess.run(["./highwater", "lab", *words, "--dir", self.lab], check=True, stdout=subprocess.DEVNULL)

    def connect(self, node, timeout):
        return http.client.HTTPConnection(urllib.parse.urlparse(self.nodes[node]["api"]).netloc, timeout=timeout)

    def call(self, tag, node, method, path, body=None, key=None, token=None, timeout=4, **note):
        headers = {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        sent, status, reply, connection = now(), None, None, self.connect(node, timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            text = response.read().decode()
            status, reply = response.status, json.loads(text) if "json" in (response.getheader("Content-Type") or "") else text
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        if tag:
            self.log("call", tag=tag, node=node, sent=sent, path=path, key=key, status=status, reply=self.trim(reply), **note)
        return status, reply

    def trim(self, reply):
        if not isinstance(reply, dict):
            return reply
        if isinstance(reply.get("queries"), list) and all(isinstance(q, dict) for q in reply["queries"]):
            return dict(reply, queries=[self.trim(q) for q in reply["queries"]]) if "entries" not in reply else self.trim(dict(reply, queries=None))
        out = {k: v for k, v in reply.items() if k not in ("text", "token", "offer")}
        if isinstance(out.get("query"), dict):
            out["query"] = out["query"].get("name")
        if isinstance(out.get("entries"), dict):
            out["content"] = sorted({int(v[1:v.index("-")]) for v in out.pop("entries").values() if v != "fixed"})
        return out

    def settle(self, tag, method, path, body=None, **options):
        """Asks one coordinator after another until the outcome is known."""
        node, end = random.randrange(len(self.nodes)), time.time() + 200
        while time.time() < end and not self.stop.is_set():
            status, reply = self.call(tag, node, method, path, body, **options)
            if status not in (None, 503):
                return status, reply
            node = (node + 1) % len(self.nodes)
            time.sleep(0.1)
        return None, None

    def stream(self, name, node, path, last=None, seconds=1e9, silence=1.5, token=None):
        """Follows a stream until it falls silent or ends. Returns the last id and why it ended."""
        headers = {"Authorization": "Bearer " + (token or self.token)}
        if last:
            headers["Last-Event-ID"] = last
        sent, end, connection, why, heard = now(), time.time() + seconds, self.connect(node, silence), "left", None
        try:
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            self.log("open", name=name, node=node, sent=sent, status=response.status, last=last, path=path,
                     oldest=response.getheader("Highwater-Oldest-Epoch"))
            if response.status != 200:
                return last, response.status
            event, data, kind = None, None, "event"
            while time.time() < end and not self.stop.is_set():
                line = response.readline().decode()
                if not line.endswith("\n"):
                    why = "closed"
                    break
                heard = now()
                if line.startswith("id:"):
                    event = line[3:].strip()
                elif line.startswith("data:"):
                    data = line[5:].strip()
                elif line.startswith("event:") and line[6:].strip() == "early":
                    kind = "notice"
                elif line == "\n" and data:
                    self.log(kind, name=name, node=node, id=event, data=data)
                    last, data, kind = event or last, None, "event"
        except socket.timeout:
            why = "silent"
        except (OSError, http.client.HTTPException):
            why = "closed"
        finally:
            connection.close()
        if heard:
            self.log("end", name=name, node=node, why=why, heard=heard)
        return last, why

    def follow(self, name, path, node=None):
        last = None
        while not self.stop.is_set():
            hop = node is None
            last, why = self.stream(name, random.randrange(len(self.nodes)) if hop else node, path, last,
                                    random.uniform(0.3, 4) if hop else 1e9, 0.75 if hop else 1.5)
            if why == 410:
                last, path = None, re.sub(r"from_epoch=\d+", "from_epoch=%d" % (now() // 5000), path)
            time.sleep(0.05)

    # Changes. Each is retried at other coordinators until its outcome is known.

    def put_list(self, name):
        with self.list_locks[name]:
            n = self.next(name)
            body = {"entries": entries(self.args.seed, name, n)}
            if "by-label" in STANDING:
                body["columns"] = {"limit": {label: value for label, value in limits(n).items() if label in body["entries"].values()}}
            self.settle("put-list", "PUT", "/v1/lists/" + name, body, list=name, content=n)

    def edit(self):
        """The threshold only rises, so only every third edit, which changes the filter, may restart the window."""
        if "edited" in STANDING:
            with self.edit_lock:
                n = self.next("edit")
                patch = dict(threshold={"absolute": 2_000_000 + 1000 * n}, filter={"proto": [(6, 17)[n // 3 % 2]]})
                self.settle("edit", "PATCH", "/v1/queries/" + self.ids["edited"], patch, key="edit-%d" % n, patch=patch)

    def submit(self, name, query, body=None):
        body = body or dict(query, name=name)
        status, reply = self.settle("submit", "POST", "/v1/queries", body, key=name, query=query)
        if status == 201:
            self.ids[name] = reply["id"]
            self.retries.append((now(), "submit", "POST", "/v1/queries", body, name))
        return status, reply, body

    def cancel(self, name):
        path = "/v1/queries/" + self.ids[name]
        if self.settle("cancel", "DELETE", path)[0] == 200:
            self.retries.append((now(), "cancel", "DELETE", path, None, None))

    def pop(self, items, keep):
        with self.lock:
            return items.pop(0) if len(items) > keep else None

    def churn_query(self):
        name, query = "churn-%d" % self.next("churn"), STANDING[random.choice(list(STANDING))]
        if self.submit(name, dict(query, epsilon=random.choice((0.1, 0.2, 0.3))))[0] == 201:
            if query is STANDING["floods"]:
                self.add_rule(name, keep=False)
            self.churn.append(name)

    def churn_cancel(self):
        name = self.pop(self.churn, 4)
        if name:
            self.cancel(name)

    def add_rule(self, query="floods", destination="hook", hold_down=None, keep=True):
        body = dict(query=self.ids[query], destination=destination, on_keys=True, on_degraded=False, for_epochs=1,
                    hold_down_epochs=hold_down or HOLD_DOWN + 1 + self.next("rule") % 5)
        status, reply = self.settle("add-rule", "POST", "/v1/alerts/rules", body)
        if status == 201 and keep:
            self.rules.append(reply["id"])
        return status == 201 and reply["id"]

    def remove_rule(self, rule=None):
        rule = rule or self.pop(self.rules, 1)
        if rule:
            self.settle("remove-rule", "DELETE", "/v1/alerts/rules/" + rule)

    def issue_token(self):
        status, reply = self.settle("issue", "POST", "/v1/tokens", dict(owner="ana", role="operator", unlimited=True, expires_in_seconds=3000))
        if status == 201:
            self.live.append((reply["id"], reply["token"]))
            for node in range(len(self.nodes)):
                self.call("live-token", node, "GET", "/v1/me", token=reply["token"], id=reply["id"], timeout=1)
                self.spawn(self.stream, "token:" + reply["id"], node, "/v1/answers/stream?query=" + self.ids["floods"], None, 1e9, 60, reply["token"])

    def revoke_token(self):
        token = self.pop(self.live, 1)
        if token and self.settle("revoke", "DELETE", "/v1/tokens/" + token[0], id=token[0])[0] == 200:
            self.revoked.append(token)

    def fill_plan(self):
        """Fills the plan until a query is refused, and then makes room, so that the refused one would fit."""
        for _ in range(20):
            n = self.next("filler")
            name, base = "filler-%d" % n, (172 << 24) + n * 8192
            body = dict(name=name, key=["proto"], measure="bytes", threshold={"absolute": 1e9}, epsilon=0.5,
                        filter={"src_ip": ["%s/32" % ipaddress.ip_address(base + 2 * i) for i in range(4000)]})
            status = self.submit(name, None, body)[0]
            if status != 201:
                break
            self.fillers.append(name)
        if status == 422:
            self.retries.append((now(), "submit", "POST", "/v1/queries", body, name))
            name = self.pop(self.fillers, 0)
            if name:
                self.cancel(name)

    def name_device(self):
        n = self.next("name")
        self.settle("name", "PATCH", "/v1/devices", {"names": {"0": "edge-%d" % n}}, content=n)

    def spot_checks(self):
        """Requests whose status the documents fix. They are made after the last fault."""
        def ask(check, want, method, path, body=None, field=None, **options):
            self.settle("spot", method, path, body, check=check, want=want, field=field, **options)
        plain, path = STANDING["plain"], "/v1/queries"
        ask("KEY_REUSED", 409, "POST", path, dict(plain, name="plain", epsilon=0.3), key="plain")
        for field, value in (("epsilon", 1), ("epsilon", 0), ("delta", 1), ("threshold", share(1)), ("threshold", {"absolute": 0}), ("colour", 1),
                             ("key", []), ("key", ["dst_ip/33"]), ("measure", "flows"), ("filter", {"src_port": [65536]})):
            ask("MALFORMED", 400, "POST", path, dict(plain, **{field: value}), field)
        ask("MALFORMED", 400, "POST", path, dict(plain, measure={"distinct": ["src_ip"]}), "threshold")
        while self.fillers:
            self.cancel(self.fillers.pop())
        time.sleep(10)
        prefixes = ["%s/32" % ipaddress.ip_address((172 << 24) + 2 * i) for i in range(4096)]
        ask("LIMITS", 201, "POST", path, dict(key=["proto"], measure="bytes", threshold={"absolute": 1e9}, epsilon=0.5, filter={"src_ip": prefixes}))
        viewer = self.settle(None, "POST", "/v1/tokens", dict(owner="vi", role="viewer"))[1]["token"]
        operator = self.settle(None, "POST", "/v1/tokens", dict(owner="op", role="operator", max_queries=1))[1]["token"]
        admin = self.settle(None, "GET", "/v1/me")[1]["id"]
        ask("ROLES", 401, "GET", path, token="wrong")
        ask("ROLES", 403, "POST", path, plain, token=viewer)
        ask("ROLES", 403, "DELETE", path + "/" + self.ids["plain"], token=operator)
        ask("ROLES", 403, "PUT", "/v1/lists/cust", {"entries": {"10.0.0.0/8": "x"}}, token=operator)
        ask("ROLES", 403, "GET", "/v1/backup", token=operator)
        ask("ROLES", 201, "POST", path, dict(plain, name="quota-1"), key="quota-1", token=operator)
        ask("ROLES", 403, "POST", path, dict(plain, name="quota-2"), key="quota-2", token=operator)
        ask("ROLES", 409, "DELETE", "/v1/tokens/" + admin)

    def retry_something(self):
        recent = [r for r in self.retries if now() - r[0] < 1000 * self.args.retention - 15_000]
        fillers = [r for r in recent if str(r[5]).startswith("filler")]
        if recent:
            _, tag, method, path, body, key = random.choice(fillers[-4:] if fillers and random.random() < 0.3 else recent[-30:])
            self.call(tag, random.randrange(len(self.nodes)), method, path, body, key=key, timeout=2, again=True)

    def probe(self, node):
        """One read of each kind at one coordinator."""
        call = functools.partial(self.call, timeout=2)
        call("get-list", node, "GET", "/v1/lists/cust" if random.random() < 0.1 else "/v1/lists")
        call("get-rules", node, "GET", "/v1/alerts/rules")
        call("get-device", node, "GET", "/v1/devices")
        for id, secret in self.live[-1:]:
            call("live-token", node, "GET", "/v1/me", token=secret, id=id)
        for id, secret in self.revoked[-1:]:
            call("revoked-read", node, "GET", "/v1/queries/%s/answers/%d" % (self.ids["floods"], now() // 5000 - 6), token=secret, id=id)
            call("revoked-write", node, "POST", "/v1/queries", dict(STANDING["plain"], name="revoked"), token=secret, id=id)
        name = random.choice(list(STANDING))
        age = random.choice((random.randint(1, 4), random.randint(1, self.args.retention // 5 + 30)))
        if now() // 5000 - age >= self.first:
            call("get-answer", node, "GET", "/v1/queries/%s/answers/%d" % (self.ids[name], now() // 5000 - age))
        call("get-latest", node, "GET", "/v1/queries/%s/answers/latest" % self.ids[name])
        if random.random() < 0.3:
            call("get-metrics", node, "GET", "/v1/answers/metrics?top=100")
            call("get-status", node, "GET", "/v1/status")
        if random.random() < 0.1:
            call("get-history", node, "GET", "/v1/queries/%s/answers?from_epoch=%d&top=1" % (self.ids[name], max(self.first, now() // 5000 - 8)))
            call("get-queries", node, "GET", "/v1/queries")
            call("get-incidents", node, "GET", "/v1/incidents?limit=3")

    def replay(self):
        path = "/v1/answers/stream?query=%s&from_epoch=%d" % (self.ids["ingress"], max(self.first, now() // 5000 - random.randint(1, 10)))
        self.stream("replay:%d" % self.next("replay"), random.randrange(len(self.nodes)), path, seconds=1.5)

    def ready(self, node):
        sent, status = now(), self.call(None, node, "GET", "/readyz", timeout=0.5)[0]
        self.log("ready", node=node, sent=sent, ok=status == 200)
        return status == 200

    def serve_hook(self, host):
        recorder = self

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                try:
                    body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                    down = recorder.hook_down and self.path == "/hook"
                    if not down:
                        recorder.log("hook", path=self.path, body=body)
                    self.send_response(503 if down else 200)
                    self.send_header("Content-Length", "0")
                    self.end_headers()
                except (OSError, ValueError):
                    pass

            def log_message(self, *_):
                pass
        server = http.server.ThreadingHTTPServer((host, 0), Hook)
        self.spawn(server.serve_forever)
        return "http://%s:%d" % server.server_address

    # Faults.

    def signal(self, processes, number):
        for p in processes:
            os.kill(p["pid"], number)
        for p in processes if number in (signal.SIGKILL, signal.SIGTERM) else ():
            for _ in range(3000):
                if not self.alive(p):
                    break
                time.sleep(0.01)

    def alive(self, p):
        if p["name"] in self.children:
            return self.children[p["name"]].poll() is None
        try:
            threads = os.listdir("/proc/%d/task" % p["pid"])
            return len(threads) > 1 or open("/proc/%d/stat" % p["pid"]).read().rsplit(")", 1)[1].split()[0] != "Z"
        except OSError:
            return False

    def start(self, processes, offset=0):
        for p in processes:
            command = list(p["command"])
            if offset:
                command.insert(command.index("-cp"), "-Dhighwater.clock.offsetMs=%d" % offset)
            with open(p["log"], "a") as log:
                self.children[p["name"]] = subprocess.Popen(command, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
            p["pid"] = self.children[p["name"]].pid

    def leader(self):
        name = (self.settle(None, "GET", "/v1/status")[1] or {}).get("leader")
        return next((p for p in self.nodes if p["name"] == name), self.nodes[0])

    def all_ready(self, seconds=60):
        end = time.time() + seconds
        while time.time() < end:
            if all([self.ready(n) for n in range(len(self.nodes))]):
                return True
            time.sleep(0.2)
        return False

    def fault(self, number, kind):
        r, leader = self.random, self.leader()
        others = [p for p in self.nodes if p is not leader]
        r.shuffle(others)
        half, switch, length = len(self.nodes) // 2, [r.choice(self.switches)], r.uniform(0.5, 7)
        hit = {"kill-follower": others[:1], "clock-coordinator": others[:1], "clock-hours": others[:1], "kill-all": self.nodes, "clock-and-kill": others[:1],
               "kill-minority": [leader] + others[:half - 1], "cut-minority": [leader] + others[:half - 1] + switch}.get(kind)
        hit = hit or (switch if "switch" in kind else [leader] + others[:half] if "majority" in kind or kind == "long-outage" else [leader])
        began, late = None, r.sample(self.switches, 2) if kind == "late-and-kill" else []
        if kind == "old-disk":
            began = now()
            self.signal(hit, signal.SIGSTOP)
            subprocess.run(["cp", "-a", leader["data_dir"], leader["data_dir"] + ".old"], check=True)
            self.signal(hit, signal.SIGCONT)
            time.sleep(4)
        if kind == "hook-down":
            self.hook_down = True
            time.sleep(6)
        if late:  # Two switches are held back, so that the leader dies with revisions on their way.
            began = now()
            self.signal(late, signal.SIGSTOP)
            time.sleep(r.uniform(7, 14))
            wake = threading.Timer(r.uniform(0, 5), self.signal, (late, signal.SIGCONT))
            wake.start()
        moment = r.choice((r.randint(-200, 400), r.randint(-200, 400), r.randint(2300, 2700), r.randrange(5000)))
        time.sleep((moment - now()) % 5000 / 1000)
        work = [lambda: self.put_list("cust"), lambda: self.put_list("peers"), self.issue_token, self.revoke_token, self.add_rule,
                self.remove_rule, self.churn_query, self.churn_cancel, self.fill_plan, self.name_device, self.edit]
        burst = [self.spawn(w) for w in work]
        time.sleep(r.choice((0.005, 0.02, 0.05, 0.15, 0.4)) * r.uniform(0.5, 1.5))
        struck, offset = now(), 0
        print(time.strftime("%T", time.gmtime()), "fault %d: %s, %s" % (number, kind, " ".join(p["name"] for p in hit)), flush=True)
        if kind.startswith("cut"):
            self.highwater("cut", "--side", ",".join(p["name"] for p in hit), *(["--one-way"] if kind == "cut-outbound" else []))
            time.sleep(length + 3)
            self.highwater("heal")
        elif kind == "twin-switch":  # A switch that hangs is started again, and then the first one wakes up.
            old = dict(hit[0], name="twin")
            if hit[0]["name"] in self.children:
                self.children["twin"] = self.children[hit[0]["name"]]
            self.signal([old], signal.SIGSTOP)
            self.start(hit)
            time.sleep(length + 3)
            self.signal([old], signal.SIGCONT)
            time.sleep(15)
            self.signal([old], signal.SIGKILL)
            self.children.pop("twin", None)
        elif kind.startswith("pause"):
            self.signal(hit, signal.SIGSTOP)
            time.sleep(length * (2.5 if "switch" in kind else 1))
            self.signal(hit, signal.SIGCONT)
        else:
            self.signal(hit, signal.SIGTERM if kind == "term-leader" else signal.SIGKILL)
            if kind.endswith("disk"):
                shutil.rmtree(leader["data_dir"])
                os.rename(leader["data_dir"] + ".old", leader["data_dir"]) if kind == "old-disk" else os.mkdir(leader["data_dir"])
            time.sleep(self.args.retention + 20 if kind == "long-outage" else length - 0.5)
            if kind.startswith("clock"):
                offset = r.choice((1, 1, -1)) * (7_200_000 if kind == "clock-hours" else 10_000)
                if kind == "clock-and-kill":
                    offset = (7_200_000, -10_000, 10_000, -7_200_000)[self.next("offset") % 4]
                self.start(hit, offset)
                self.all_ready()
                node = self.nodes.index(leader)
                for _ in range(60):
                    time.sleep(0.5)
                    if all(d["connected"] for d in (self.settle(None, "GET", "/v1/devices")[1] or {}).get("devices", [])):
                        break
                time.sleep(15 if "switch" in kind else 5)  # A switch's offset is shown after its first whole epoch.
                self.call("clock-shown", node, "GET", "/v1/devices" if "switch" in kind else "/v1/status", who=hit[0]["name"], offset=offset)
                if kind == "clock-and-kill":  # As many others as can be spared are lost, so every majority has the wrong clock in it.
                    lost = [leader] + others[1:half]
                    self.log("note", text="%s is off by %d ms while others are down, from %d" % (hit[0]["name"], offset, now()))
                    self.signal(lost, signal.SIGKILL)
                    for _ in range(3):
                        time.sleep(5)
                        burst += [self.spawn(w) for w in work]
                    time.sleep(5)
                    self.start(lost)
                    self.all_ready()
                for _ in range(6 if kind == "clock-hours" else 0):  # Until the one with the wrong clock leads.
                    leading = self.leader()
                    if leading is hit[0]:
                        self.log("note", text="%s leads with its clock off by %d ms" % (leading["name"], offset))
                        for thread in [self.spawn(w) for w in work]:
                            thread.join()
                        time.sleep(25)
                        break
                    self.signal([leading], signal.SIGKILL)
                    self.start([leading])
                    self.all_ready()
                self.signal(hit, signal.SIGKILL)
            self.start(hit)
        if late:
            wake.join()
        self.hook_down, ended = False, now()
        recovered = self.all_ready()
        self.log("fault", number=number, what=kind, start=began or struck, struck=struck, end=ended, recovered=recovered, offset=offset,
                 hit=[p["name"] for p in (self.nodes if kind in ("clock-hours", "clock-and-kill") else hit + late)],
                 dead=[p["name"] for p in self.nodes + self.switches if not self.alive(p)])
        for thread in burst:
            thread.join(30)
        time.sleep(r.uniform(2, 6))
        return recovered

    def run(self):
        a = self.args
        kinds = a.kinds.split(",") if a.kinds else KINDS + (CUTS if a.isolate else [])
        plan = []
        while len(plan) < (a.faults or len(kinds)):
            plan += self.random.sample(kinds, len(kinds))
        plan = plan[:a.faults or len(kinds)]
        epochs = 40 + sum(a.retention // 5 + 15 if k in LONG else 12 for k in plan)  # Enough for slow restarts too: the steady flood must outlast the run.
        traces = os.path.join(self.dir, "traces")
        os.makedirs(traces, exist_ok=True)
        for device in range(a.switches):
            write_trace(os.path.join(traces, "switch-%d.ipfix" % device), a.seed, a.switches, device, epochs)
        origin = now() // 5000
        self.log("run", seed=a.seed, switches=a.switches, coordinators=a.coordinators, origin=origin, epochs=epochs, retention=a.retention, all_queries="early" in STANDING)
        try:
            self.highwater("up", "--coordinators", str(a.coordinators), "--traces", traces, "--shift-ms", str(origin * 5000 - T0),
                           "--switches-per-process", "1", "--retention", str(a.retention), "--coordinator-jvm=-Xmx1g",
                           *["--%s-jvm=-XX:%s" % (w, o) for w in ("coordinator", "switch") for o in ("+TieredCompilation", "TieredStopAtLevel=1")], "--switch-jvm=-Dhighwater.vectors=false",
                           *(["--isolate"] if a.isolate else []))
            self.exercise(plan)
        finally:
            self.stop.set()
            self.highwater("down")
            with self.lock:
                self.file.close()
                self.file = open(os.devnull, "w")
            shutil.rmtree(traces)

    def exercise(self, plan):
        cluster = json.load(open(os.path.join(self.lab, "cluster.json")))
        self.token = cluster["token"]
        self.nodes = [p for p in cluster["processes"] if p["role"] == "coordinator"]
        self.switches = [p for p in cluster["processes"] if p["role"] == "switch"]
        nodes = range(len(self.nodes))
        url = self.serve_hook(".".join(self.nodes[0]["address"].split(".")[:2]) + ".0.1")
        for node in nodes:
            self.every(0.15, self.ready, node)
            self.spawn(self.follow, "all:%d" % node, "/v1/answers/stream?from_epoch=%d" % (now() // 5000), node)
        self.put_list("cust")
        self.put_list("peers")
        time.sleep(11)
        self.settle("destination", "PUT", "/v1/alerts/destinations/hook", dict(kind="webhook", url=url + "/hook"))
        self.settle("destination", "PUT", "/v1/alerts/destinations/am", dict(kind="alertmanager", url=url))
        self.first = 0
        for name, query in STANDING.items():
            status, reply, _ = self.submit(name, query, {"text": FLOODS_AS_TEXT} if name == "floods" else None)
            if status != 201:
                sys.exit("%s was not admitted: %s" % (name, reply))
            self.first = max(self.first, reply["first_epoch"])
        main = [self.add_rule(destination=d, hold_down=HOLD_DOWN, keep=False) for d in ("hook", "am")]
        self.log("main", rules=main, first=self.first)
        self.spawn(self.follow, "narrow:2", "/v1/answers/stream?from_epoch=%d&query=%s&query=%s" % (self.first, self.ids["customers"], self.ids["ingress"]))
        self.spawn(self.follow, "narrow:1", "/v1/answers/stream?from_epoch=%d&query=%s" % (self.first, self.ids["floods"]))
        if "early" in STANDING:
            self.spawn(self.follow, "narrow:early", "/v1/answers/stream?from_epoch=%d&early=true&query=%s" % (self.first, self.ids["early"]))
        self.issue_token()
        self.issue_token()
        self.fill_plan()
        for node in nodes:
            self.every(0.3, self.probe, node)
        loops = [self.every(seconds, *work, until=self.quiet) for seconds, *work in (
            (4, self.put_list, "cust"), (2, self.churn_query), (1.5, self.churn_cancel), (0.25, self.retry_something), (2, self.replay), (13, self.edit))]
        time.sleep(12)
        for number, kind in enumerate(plan, 1):
            if not self.fault(number, kind):
                print("the cluster did not recover; no more faults")
                break
        self.quiet.set()
        for thread in loops:
            thread.join(20)
        self.log("calm")
        self.spot_checks()
        time.sleep(48)  # An alert may wait 40 s for a missing switch, and then for its hold-down.
        for node in nodes:
            self.call("end-alerts", node, "GET", "/v1/alerts")
        self.log("removing")
        for rule in (self.settle(None, "GET", "/v1/alerts/rules")[1] or {}).get("rules", []):
            self.remove_rule(rule["id"])
        time.sleep(8)
        for node in nodes:
            self.call("end-rules", node, "GET", "/v1/alerts/rules")
            self.call("end-audit", node, "GET", "/v1/audit?after=0&limit=1000")
            self.call("get-queries", node, "GET", "/v1/queries")
        self.file.flush()
        for id in set(re.findall(r'"id": "(i-\d+)"', open(self.file.name).read())):
            self.settle("end-incident", "GET", "/v1/incidents/" + id)
        self.log("done")


# ---------------------------------------------------------------- checking

def check(directory):
    log = collections.defaultdict(list)
    for line in open(os.path.join(directory, "record.jsonl")):
        e = json.loads(line)
        log[e.get("tag") or e["kind"]].append(e)
    run, faults = log["run"][0], log["fault"]
    seed, nodes, keep = run["seed"], range(run["coordinators"]), run["retention"] * 1000
    STANDING.update(MORE if run.get("all_queries") else {})
    done = max(e["at"] for e in log["done"] or log["ready"])
    tested, broken = collections.Counter(), collections.defaultdict(list)

    def during(at):
        f = [f for f in faults if f["start"] <= at]
        return "%+.1f s from fault %d (%s of %s, %.1f s long)" % (
            (at - f[-1]["struck"]) / 1000, f[-1]["number"], f[-1]["what"], ",".join(f[-1]["hit"]), (f[-1]["end"] - f[-1]["struck"]) / 1000) if f else "before any fault"

    def expect(name, holds, at, text, *values):
        tested[name] += 1
        if not holds:
            broken[name].append("%s; at %d, %s" % (text % values, at, during(at)))

    def good(tag, *statuses):
        return [c for c in log[tag] if c["status"] in (statuses or (200, 201))]

    unready = {n: sorted(r["at"] for r in log["ready"] if r["node"] == n and not r["ok"]) for n in nodes}

    def touched(name, start, end):
        return any(name in f["hit"] and f["start"] <= end and start <= f["end"] for f in faults)

    def well(n, start, end):
        return bisect.bisect_left(unready[n], start) == bisect.bisect_right(unready[n], end + 600) and not touched("coordinator-%d" % n, start, end)

    def majority(start, end):
        return 2 * sum(well(n, start, end) for n in nodes) > len(nodes)

    for f in faults:
        expect("RECOVERY", f["recovered"] and not f["dead"], f["end"], "recovered: %s; ended by themselves: %s", f["recovered"], f["dead"])
    for calls in list(log.values()):
        for c in calls:
            if c["kind"] == "call" and (c["status"] or 0) >= 400:
                expect("REPLIES", c["status"] != 500 and isinstance(c["reply"], dict) and "code" in c["reply"], c["at"], "%s: %s %s", c["path"], c["status"], c["reply"])

    for c in log["spot"]:
        if c["status"] not in (None, 503):
            expect(c["check"], c["status"] == c["want"] and (not c["field"] or c["reply"].get("field", "").startswith(c["field"])),
                   c["at"], "%s got %s in place of %s: %s", c["path"], c["status"], c["want"], c["reply"].get("detail"))

    # Submissions and cancels.
    queries, outcome, cancelled = {}, {}, {}
    for c in good("submit", 201, 422, 400, 409, 403):
        first = outcome.setdefault(c["key"], c)
        if c["status"] == 201 and c["reply"]["id"] not in queries:
            queries[c["reply"]["id"]] = dict(c["reply"], spec=c.get("query"), name=c["key"], at=c["at"])
            asked = min(x["sent"] for x in log["submit"] if x["key"] == c["key"])
            expect("FIRST_EPOCH", asked <= c["reply"]["first_epoch"] * 5000 <= c["at"] + 10_000, c["at"], "%s starts %d ms after its 201", c["key"], c["reply"]["first_epoch"] * 5000 - c["at"])
        if first is not c and first["status"] == 201:
            same = c["status"] == 201 and all(c["reply"].get(k) == first["reply"].get(k) for k in ("id", "first_epoch", "envelope"))
            expect("SAME_201", same, c["at"], "%s got %s, and then %s %s", c["key"], first["reply"], c["status"], c["reply"])
        elif first is not c and first["status"] == 422:
            expect("FINAL_422", c["status"] == 422, c["at"], "%s got 422, and then %s", c["key"], c["status"])
        if first is c:
            expect("ADMITTED", c["status"] in (201, 422), c["at"], "%s: %s %s", c["key"], c["status"], c["reply"])
    for c in good("cancel", 200, 404, 410, 409):
        first = cancelled.setdefault(c["path"].split("/")[-1], c)
        expect("SAME_DELETE", c["status"] == 200 and c["reply"]["last_epoch"] == first["reply"].get("last_epoch"), c["at"], "%s: %s, and then %s", c["path"], first["reply"], c["reply"])
        if first is c and c["status"] == 200:
            asked = min(x["sent"] for x in log["cancel"] if x["path"] == c["path"])
            expect("LAST_EPOCH", asked // 5000 - 1 <= c["reply"]["last_epoch"] <= c["at"] // 5000 + 2, c["at"], "%s: %s", c["path"], c["reply"])
    for c in good("get-queries"):
        listed = {q["id"]: q for q in c["reply"]["queries"]}
        names = collections.Counter(q["query"] for q in listed.values() if q["query"] and q["owner"] != "(incidents)")
        for id, q in queries.items():
            if q["at"] < c["sent"] and (id not in cancelled or c["at"] < cancelled[id]["sent"] + keep - 10_000):
                expect("QUERY_KEPT", id in listed, c["at"], "coordinator %d does not list %s", c["node"], id)
        for name, n in names.items():
            expect("ONE_QUERY", n == 1 and name != "revoked" and outcome.get(name, {}).get("status") != 422, c["at"], "%s is listed %d times", name, n)

    # Streams, and the answers in them.
    answers, position, readers, seen = {}, {}, collections.defaultdict(list), {}
    for e in log["event"]:
        a = json.loads(e["data"])
        e["answer"] = name = (a["query"], a["epoch"], a["revision"])
        first = answers.setdefault(name, dict(a, data=e["data"], at=e["at"]))
        expect("FINAL", first["data"] == e["data"] and position.setdefault(name, int(e["id"])) == int(e["id"]), e["at"], "%s differs at coordinator %d", name, e["node"])
        expect("NOT_EARLY", e["at"] >= (a["epoch"] + 1) * 5000, e["at"], "%s was read early", name)
        readers[e["name"]].append(e)
        if e["name"].startswith("all"):
            seen.setdefault((e["node"], name), e["at"])
    order = sorted(position, key=position.get)
    last_published = collections.defaultdict(int)
    for (_, epoch, _), a in answers.items():
        last_published[epoch] = max(last_published[epoch], a["at"])
    gone = {o["name"] for o in log["open"] if o["status"] == 410}
    for o in log["open"]:
        if o["status"] == 410:
            after = next((n for n in order if position[n] > int(o["last"] or 0)), None)
            expect("RETENTION", after and o["at"] >= answers[after]["at"] + keep - 3000, o["at"], "%s got 410 for an id whose next event is %s", o["name"], after)
        elif not o["name"].startswith("token"):
            expect("STREAM_OPENS", o["status"] in (200, 503), o["at"], "%s got %s at coordinator %d", o["name"], o["status"], o["node"])
    for reader in {o["name"] for o in log["open"] if o["status"] == 200 and not o["name"].startswith("token")} - gone:
        opened = next(o for o in log["open"] if o["name"] == reader and o["status"] == 200)
        wanted = urllib.parse.parse_qs(opened["path"].split("?")[1])
        got = [e["answer"] for e in readers[reader]]
        due = [n for n in order if n[1] >= int(wanted["from_epoch"][0]) and n[0] in wanted.get("query", [n[0]])]
        if "query" not in wanted:
            due = [n for n in order if got and position[n] >= position[got[0]]]
        elif reader.startswith("narrow"):  # Last-Event-ID overrides from_epoch, so an older epoch's revision may follow.
            got = [n for n in got if n[1] >= int(wanted["from_epoch"][0])]
        for i, n in enumerate(got):
            holds = i < len(due) and due[i] == n
            expect("STREAM_" + reader.split(":")[0].upper(), holds, readers[reader][i]["at"], "%s read %s in place of %s", reader, n, due[i:i + 1])
            if not holds:
                break
        if not reader.startswith("replay"):
            expect("STREAM_KEEPS_UP", all(answers[n]["at"] > done - 6000 for n in due[len(got):]), done, "%s stopped at %s", reader, got[-1:])

    last_epoch = (done - 4000) // 5000 - 1
    for id, q in queries.items():
        end = cancelled[id]["reply"].get("last_epoch", last_epoch) if id in cancelled else last_epoch
        for epoch in range(q["first_epoch"], min(end, last_epoch) + 1):
            close = (epoch + 1) * 5000
            expect("EVERY_EPOCH", (id, epoch, 0) in answers, close, "%s (%s) has no answer for %d", id, q["name"], epoch)
            for n in nodes if q["name"] in STANDING else ():
                if well(n, close - 2500, close + 3000) and majority(close - 500, close + 3000):
                    wait = seen.get((n, (id, epoch, 0)), done) - close
                    expect("DEADLINE", wait <= 3000, close, "%s of %d was read after %d ms at coordinator %d", q["name"], epoch, wait, n)
        for name in answers:
            if name[0] == id and id in cancelled:
                expect("LIFETIME", q["first_epoch"] <= name[1] <= end, answers[name]["at"], "%s is outside its query's life", name)

    # Prefix lists.
    versions = collections.defaultdict(dict)
    for c in good("put-list"):
        v = versions[c["list"]].setdefault(c["reply"]["version"], dict(c["reply"], content=c["content"], at=c["at"]))
        expect("LIST_KEPT", (v["content"], v["first_epoch"]) == (c["content"], c["reply"]["first_epoch"]), c["at"], "version %d of %s was given twice", v["version"], c["list"])
    for c in good("put-list", 400, 404, 409, 422):
        expect("LIST_ACCEPTED", False, c["at"], "%s: %s", c["list"], c["reply"])
    for c in good("get-list", 200, 404):
        found = {l["name"]: l for l in c["reply"].get("lists", [c["reply"]] if c["status"] == 200 else [])}
        for name in versions if c["path"] == "/v1/lists" else ["cust"]:
            l, least = found.get(name, {"version": 0}), max([n for n, v in versions[name].items() if v["at"] < c["sent"]] + [0])
            known = versions[name].get(l["version"])
            same = not known or (known["first_epoch"] == l["first_epoch"] and l.get("content") in (None, [known["content"]]))
            expect("LIST_KEPT", l["version"] >= least and same, c["at"], "coordinator %d has %s, after version %d was saved", c["node"], l, least)
    content = {(name, n): v["content"] for name in versions for n, v in versions[name].items()}
    for (id, _, _), a in answers.items():  # A request that timed out may have been saved later, as a version of its own.
        for i, field in enumerate((queries.get(id, {}).get("spec") or {}).get("key", [])):
            for k in a["keys"] if "@" in field else ():
                if k["key"][i] != "fixed":
                    content.setdefault((field.split("@")[1], a["lists"][field.split("@")[1]]), int(k["key"][i][1:].split("-")[0]))

    # Edits.
    edits = {}
    for c in good("edit", 200, 400, 404, 409, 422):
        expect("EDIT_SAVED", c["status"] == 200 and c["reply"]["version"] == int(c["key"][5:]) + 1, c["at"], "%s: %s", c["key"], c["reply"])
        if c["status"] == 200:
            edits[c["reply"]["version"]] = dict(c["reply"], spec=dict(MORE["edited"], **c["patch"]))
            asked = min(x["sent"] for x in log["edit"] if x["key"] == c["key"])
            expect("EDIT_EPOCH", asked <= c["reply"]["from_epoch"] * 5000 <= c["at"] + 10_000, c["at"], "%s: %s", c["key"], c["reply"])

    # The exact count.
    rows = functools.lru_cache(256)(lambda d, i: records(seed, run["switches"], d, i) if 0 <= i < run["epochs"] else [])
    everyone, final, truths = frozenset(range(run["switches"])), {}, {}
    in_force = {(name, n[1]): version for n, a in answers.items() for name, version in a.get("lists", {}).items()}
    for (id, epoch, revision), a in sorted(answers.items(), key=lambda x: (x[0][1], x[0][2])):
        spec, close, who = queries.get(id, {}).get("spec"), (epoch + 1) * 5000, devices(a["contributors"])
        what = "%s (%s) epoch %d revision %d" % (id, queries.get(id, {}).get("name"), epoch, revision)
        before = answers.get((id, epoch, revision - 1))
        if revision:
            expect("REVISIONS", before and reports(before) < reports(a), close, "%s", what)
        final[id, epoch] = a
        expect("FORM", devices(a["missing"]) == everyone - who and (a["status"] == "no_data") == (not who), close, "%s", what)
        if not spec:
            continue
        since, counted = queries[id]["first_epoch"], reports(a)
        if queries[id]["name"] == "edited":
            version = max([v for v, e in edits.items() if e["from_epoch"] <= epoch] + [1])
            expect("EDIT_VERSION", a["version"] == version, close, "%s answers version %d, and not %d", what, a["version"], version)
            spec = edits.get(a["version"], {}).get("spec", spec)
            since = max([e["from_epoch"] for v, e in edits.items() if v <= version and v % 3 == 1] + [since])
        start = max(since, epoch - spec.get("window_seconds", 5) // 5 + 1)
        expect("WINDOW_START", a["window_start_epoch"] == start and {d for _, d in counted} == who, close, "%s starts with %d, and not %d", what, a["window_start_epoch"], start)
        for earlier in filter(None, (answers.get((id, e, r)) for e in range(a["window_start_epoch"], epoch) for r in range(20))):
            if earlier["revision"] == 0 or a["published_at_ms"] > earlier["at"] + 3000:
                lost = {r for r in reports(earlier) - counted if r[0] >= a["window_start_epoch"]}
                expect("WINDOW_KEEPS", not lost, close, "%s lacks %s, which revision %d of %d counted", what, sorted(lost), earlier["revision"], earlier["epoch"])
        for name, version in a.get("lists", {}).items():
            wrong = [n for n, v in versions[name].items() if (n > version and v["first_epoch"] <= epoch) or (n == version and v["first_epoch"] > epoch)]
            expect("LIST_EPOCH", not wrong, close, "%s is by version %d of %s, against the replies for %s", what, version, name, wrong)
        if revision == 0 and majority(close - 500, close + 3000) and majority(close - 20_000, close - 500):
            for d in everyone:
                if not touched("switch-%d" % d, close - 17_000, close + 3000):
                    expect("CONTRIBUTORS", (epoch, d) in counted, close, "%s lacks healthy switch %d", what, d)
        if not who or any((name, in_force.get((name, e))) not in content for name in a.get("lists", {}) for e, _ in counted):
            continue
        if 2 <= epoch - run["origin"] < run["epochs"]:
            expect("OK", a["status"] == "ok" or len(who) < len(everyone) or a["gaps"], close, "%s: %s", what, a.get("reason"))
        question = json.dumps([dict(spec, epsilon=0, name=""), sorted(counted), a.get("lists")])
        if question not in truths:
            truths = truths if len(truths) < 200 else {}
            lists = lambda e: {name: labeller(seed, name, content[name, version if e == epoch else in_force[name, e]]) for name, version in a.get("lists", {}).items()}
            truths[question] = count_window(spec, [(rows(d, e - run["origin"]), lists(e)) for e, d in counted])
        truth, total = truths[question]
        threshold = spec["threshold"].get("absolute") or spec["threshold"]["share"] * total
        expect("EXACT_TOTAL", a["total"] == (total if "share" in spec["threshold"] else None) and abs(a["threshold"] - threshold) <= 1e-6 * threshold,
               close, "%s: total %s and threshold %s, but truly %s and %s", what, a["total"], a["threshold"], total, threshold)
        listed = {tuple(address(v.split("/")[0]) if "_ip" in f and "@" not in f else v for f, v in zip(spec["key"], k["key"])): k for k in a["keys"]}
        own = lambda key: threshold
        if "by_label" in spec["threshold"]:
            n = content["cust", a["lists"]["cust"]]
            own = lambda key, column=limits(n): column.get(key[0] if "@" in spec["key"][0] else labeller(seed, "cust", n)(key[0]), threshold)
            expect("OWN_THRESHOLD", all(k["threshold"] == own(key) for key, k in listed.items()), close, "%s: %s", what, a["keys"])
        if "limit" in spec:
            most = ((1 + a["epsilon"]) * threshold if len(listed) < spec["limit"] else float("inf") if a["status"] != "ok"
                    else (1 + 3 * spec["epsilon"]) * max(threshold, min(k["lower"] for k in a["keys"])))
            expect("TOP", len(listed) <= spec["limit"] and a["unlisted_upper"] <= most * (1 + 1e-9), close, "%s has %d keys and an unlisted_upper of %s", what, len(listed), a["unlisted_upper"])
        wide = [k for key, k in listed.items() if k["upper"] - k["lower"] > 3 * spec["epsilon"] * max(own(key), k["estimate"])]
        expect("FORM", a["status"] != "ok" or (a["epsilon"] <= spec["epsilon"] and not wide), close, "%s is ok at an epsilon of %s, with %s", what, a["epsilon"], wide[:2])
        errors = ["%s of %s is absent" % (k, v) for k, v in truth.items() if v > (a["unlisted_upper"] if "limit" in spec else (1 + a["epsilon"]) * own(k)) and k not in listed]
        errors += ["%s is truly %s" % (k, truth[key]) for key, k in listed.items()
                   if truth[key] < (1 - a["epsilon"]) * own(key) or not k["lower"] <= truth[key] <= k["upper"] or not k["lower"] <= k["estimate"] <= k["upper"]]
        kind = "BOUND_WINDOW" if "window_seconds" in spec else "BOUND_LISTS" if a.get("lists") else "BOUND_INGRESS" if "in_if" in json.dumps(spec) else "BOUND"
        expect(kind, not errors and len(listed) == len(a["keys"]), close, "%s (%s): %s", what, a["status"], errors[:2])
    named = {q["name"]: id for id, q in queries.items()}
    flooded = functools.lru_cache(None)(lambda epoch: count(STANDING["floods"], [x for d in everyone for x in rows(d, epoch - run["origin"])], {})[0])
    for e in log["notice"]:
        notice = json.loads(e["data"])
        true = flooded(notice["epoch"])[address(notice["key"][0]),]
        expect("NOTICE_TRUE", 1.2 * MORE["early"]["threshold"]["absolute"] <= notice["lower"] <= true, e["at"], "%s, but truly %d", notice, true)
    if "early" in named:
        expect("NOTICE_COMES", log["notice"], done, "there was no early notice")
    for (id, epoch), a in final.items():
        close = (epoch + 1) * 5000
        healthy = {d for d in everyone if not touched("switch-%d" % d, close - 17_000, close + 3000)}
        if close < done - 45_000 and (named["plain"], epoch) in final and id in queries:
            lacking = healthy & devices(final[named["plain"], epoch]["contributors"]) - {d for e, d in reports(a) if e == epoch}
            expect("LIST_SWITCHES" if a.get("lists") else "QUERY_SWITCHES", not lacking, close, "%s (%s) epoch %d (%s) never gets healthy switches %s, which an older query has",
                   id, queries[id]["name"], epoch, a["status"], sorted(lacking))
        if id == named["plain"] and close < done - 45_000:
            expect("LATE_REPORTS", healthy <= devices(a["contributors"]), close, "epoch %d never gets healthy switches %s", epoch, sorted(healthy - devices(a["contributors"])))

    # Reads.
    def published(a):
        known = answers.get((a["query"], a["epoch"], a["revision"]))
        return known and json.loads(known["data"]) == a

    for c in good("get-answer", 200, 404, 410):
        id, epoch = c["path"].split("/")[3], int(c["path"].split("/")[5])
        a = answers.get((id, epoch, 0))
        if c["status"] == 200:
            expect("FINAL", published(c["reply"]) or c["at"] > done - 1000, c["at"], "%s differs from the stream", c["path"])
            expect("EXPIRES", not a or c["sent"] < last_published[epoch] + keep + 90_000 or not majority(c["sent"] - 30_000, c["at"]), c["at"], "%s is still there", c["path"])
        elif c["status"] == 404:
            expect("NO_FALSE_404", not a or a["at"] > c["sent"], c["at"], "%s is 404 at coordinator %d", c["path"], c["node"])
        else:
            expect("RETENTION", a and c["at"] >= last_published[epoch] + keep - 3000, c["at"], "%s is 410 only %d ms after it was published", c["path"], c["at"] - last_published[epoch])

    first_read = collections.defaultdict(list)
    for (id, epoch, revision), a in answers.items():
        if revision == 0:
            first_read[id].append((epoch, a["at"]))

    def newest(id, before, limit):
        return max([epoch for epoch, at in first_read[id] if at < before and epoch <= limit] + [0])

    def fresh(name, id, epoch, c, limit=1 << 62):
        """After an outage, or a switch that came in a revision, 'latest' may be an answer that has had time for its revisions."""
        revised = any(c["sent"] - 90_000 < t <= c["at"] for t in revisions) or not majority(c["sent"] - 15_000, c["at"])
        due = newest(id, c["sent"], limit)
        expect(name, epoch >= due - (8 if revised else 0), c["at"], "%s at coordinator %d is of %d, but %d was read before", id, c["node"], epoch, due)

    revisions = sorted({a["at"] // 100 * 100 for n, a in answers.items() if n[2]})
    for c in good("get-latest", 200, 404, 410)[::3]:
        id = c["path"].split("/")[3]
        if c["status"] == 200:
            expect("FINAL", published(c["reply"]) or c["at"] > done - 1000, c["at"], "%s differs from the stream", c["path"])
        fresh("LATEST", id, c["reply"].get("epoch", 0), c)
    for c in good("get-history"):
        id, start = c["path"].split("/")[3], int(re.search(r"from_epoch=(\d+)", c["path"]).group(1))
        got = {a["epoch"] for a in c["reply"]["answers"]}
        lacking = [e for e in range(start, c["reply"].get("next_epoch") or c["at"] // 5000) if e not in got and answers.get((id, e, 0), {"at": done})["at"] < c["sent"]]
        expect("HISTORY", not lacking, c["at"], "%s at coordinator %d lacks %s", c["path"], c["node"], lacking)
    for c in good("get-metrics"):
        series = [l.rsplit(" ", 1) for l in c["reply"].splitlines() if l and not l.startswith("#")]
        expect("METRICS", len(dict(series)) == len(series), c["at"], "a series is there twice")
        figures = collections.defaultdict(lambda: collections.defaultdict(list))
        for name, value in series:
            id = re.search(r'query="([^"]*)"', name)
            if id:
                figures[id.group(1)][re.sub(r"^highwater_|_(bps|pps|distinct)$", "", name.split("{")[0])].append(float(value))
        for name in STANDING:
            f = figures[named[name]]
            epoch = int(f["answer_close_timestamp_seconds"][0]) // 5 - 1 if f else 0
            fresh("METRICS_LATEST", named[name], epoch, c, (c["sent"] - 3200) // 5000 - 1)  # A scrape may be 8 s behind.
            if f and c["at"] < done - 1000:
                a = answers.get((named[name], epoch, int(f["answer_revision"][0])))
                seconds = 5 * (epoch - a.get("window_start_epoch", epoch) + 1) if a else 5  # A window that is filling covers less.
                scale = {"bytes": 8 / seconds, "packets": 1 / seconds}.get(str(STANDING[name]["measure"]), 1)
                true = sorted(k["estimate"] * scale for k in a["keys"][:100]) if a else None
                same = a and len(true) == len(f["key"]) and all(abs(x - y) <= 1e-6 * x for x, y in zip(true, sorted(f["key"])))
                expect("METRICS", same and f["answer_contributing_switches"] == [len(devices(a["contributors"]))], c["at"], "%s of %d differs from its answer", name, epoch)
    for c in [c for c in good("get-device") if well(c["node"], c["sent"] - 2000, c["at"])]:  # This list is served without a majority too.
        least = max([x["content"] for x in good("name") if x["at"] < c["sent"]] + [0])
        name = c["reply"]["devices"][0].get("name") or "edge-0"
        expect("NAME_KEPT", int(name[5:]) >= least, c["at"], "coordinator %d calls switch 0 %s, after edge-%d was saved", c["node"], name, least)
    for c in good("clock-shown"):
        shown = [x for x in c["reply"].get("devices") or c["reply"]["coordinators"] if c["who"] in (x.get("name"), "switch-%s" % x.get("id"))]
        expect("CLOCK_SHOWN", abs((shown[0].get("clock_offset_ms") or 0) - c["offset"]) < 500, c["at"], "%s is off by %d ms: %s", c["who"], c["offset"], shown[0])

    # Tokens.
    revoking = {c["id"]: c["sent"] for c in reversed(log["revoke"])}
    revoked = {c["id"]: c["at"] for c in good("revoke")}
    for c in good("revoke", 404, 409, 410):
        expect("TOKEN_KEPT", False, c["at"], "revoking %s got %s", c["id"], c["status"])
    for c in good("live-token", 200, 401):
        if c["at"] < revoking.get(c["id"], done):
            expect("TOKEN_KEPT", c["status"] == 200, c["at"], "%s is refused with 401 at coordinator %d", c["id"], c["node"])
    for c in good("revoked-write", 201, 401, 422):
        expect("REVOKED_WRITE", c["status"] == 401, c["at"], "%s got %s at coordinator %d", c["id"], c["status"], c["node"])
    for c in good("revoked-read", 200, 401):
        cut_off = any(f["what"].startswith(("cut", "pause")) and "coordinator-%d" % c["node"] in f["hit"] and f["start"] <= c["at"] and c["sent"] <= f["end"] + 3000 for f in faults)
        if not cut_off and majority(revoked[c["id"]], revoked[c["id"]] + 1000) or c["sent"] > revoked[c["id"]] + 20_000:
            expect("REVOKED_READ", c["status"] == 401 or c["sent"] < revoked[c["id"]] + 1000, c["at"], "%s read an answer at coordinator %d, %d ms after it was revoked", c["id"], c["node"], c["sent"] - revoked[c["id"]])
    for e in log["end"]:
        at = revoked.get(e["name"][6:])
        if at:
            later = [x for x in readers[e["name"]] if x["node"] == e["node"] and answers[x["answer"]]["at"] > at + 1000]
            expect("REVOKED_STREAM", not later and (e["at"] < at + 3000 or not well(e["node"], at - 500, at + 3000)), e["at"],
                   "the stream of %s at coordinator %d ended %d ms after it was revoked, with %d later answers", e["name"], e["node"], e["at"] - at, len(later))

    # Alerts.
    rules = {c["reply"]["id"]: dict(c["reply"], at=c["at"]) for c in reversed(good("add-rule"))}
    removing = {c["path"].split("/")[-1]: c["sent"] for c in reversed(log["remove-rule"])}
    cancelling = {c["path"].split("/")[-1]: c["sent"] for c in reversed(log["cancel"])}
    ends = {id: min(removing.get(id, done), cancelling.get(r["query"], done)) for id, r in rules.items()}
    for c in good("get-rules"):
        listed = {r["id"]: r for r in c["reply"]["rules"]}
        for id, r in rules.items():
            if r["at"] < c["sent"] and c["at"] < ends[id]:
                expect("RULE_KEPT", listed.get(id, {}).get("state") == "standing", c["at"], "coordinator %d does not list %s", c["node"], id)
    incidents, alerts, starts, current = {}, {}, {}, {}
    for h in log["hook"]:
        if h["path"] == "/hook":
            batch = [(a["id"], a["incident"], a["rule"], a["key"]["dst_ip"], a["state"], a["since_epoch"]) for a in h["body"]["alerts"] if a["kind"] == "key"]
        else:
            batch = []
            for a in h["body"]:
                ended = a.get("endsAt") and a["endsAt"][:19] <= time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(h["at"] / 1000 + 15))
                sent = (a["labels"]["rule"], a["labels"]["dst_ip"], a.get("startsAt"))
                if sent not in starts:  # Alertmanager merges an alert into one with the same labels that still fires.
                    before = current.get(sent[:2])
                    starts[sent] = current[sent[:2]] = before if before in incidents and "resolved" not in incidents[before] else sent
                incident = starts[sent]
                batch.append(((incident, bool(ended)), incident, *incident[:2], "resolved" if ended else "firing", None))
        for id, incident, rule, key, state, since in batch:
            if id not in alerts:
                alerts[id] = (incident, rule, key, state)
                i = incidents.setdefault(incident, dict(rule=rule, key=key, since=since, webhook=h["path"] == "/hook"))
                expect("ALERT_ORDER", state == "firing" and "resolved" not in i or state == "resolved" and ("firing" in i or not i["webhook"]), h["at"], "%s of %s: %s came first", key, rule, state)
                i[state] = h["at"]
            expect("ALERT_ID", alerts[id] == (incident, rule, key, state), h["at"], "%s is used for two alerts", id)
    shown = collections.defaultdict(lambda: collections.defaultdict(dict))
    for (id, epoch, _), a in answers.items():
        for k in a["keys"] if any(r["query"] == id for r in rules.values()) else ():
            shown[id][k["key"][0]].setdefault(epoch, a["at"])
    by_key = collections.defaultdict(list)
    for i in incidents.values():
        by_key[i["rule"], i["key"]].append(i)
        at, r = i.get("firing", i.get("resolved")), rules.get(i["rule"])
        if log["done"]:
            expect("ALERT_RESOLVED", "resolved" in i, at, "%s of %s fired (since epoch %s), and was never resolved, though its rule was removed", i["key"], i["rule"], i["since"])
        if r:
            epochs = shown[r["query"]][i["key"]]
            noticed = any(flooded(e)[address(i["key"]),] > 250_000 for e in range(at // 5000 - 3, at // 5000 + 1))  # Its switch may have died before the close.
            expect("ALERT_TRUE", epochs or noticed, at, "%s of %s is in no answer", i["key"], i["rule"])
            over = (max(epochs, default=0) + 1 + r["hold_down_epochs"]) * 5000
            if i.get("resolved", done) < ends[i["rule"]] and i["key"] == STEADY:
                expect("ALERT_NOT_EARLY", False, i["resolved"], "the steady flood of %s was resolved", i["rule"])
            elif i.get("resolved", done) < ends[i["rule"]]:
                expect("ALERT_NOT_EARLY", i["resolved"] >= over, i["resolved"], "%s of %s was resolved %d ms early", i["key"], i["rule"], over - i["resolved"])
            if log["removing"] and i["rule"] in log["main"][0]["rules"] and over < log["removing"][0]["at"] - 45_000:
                expect("ALERT_RESOLVED", i.get("resolved", done) < ends[i["rule"]], over, "%s of %s was still firing %d s after its hold-down", i["key"], i["rule"], (ends[i["rule"]] - over) // 1000)
    for id, r in rules.items():
        for key, epochs in shown[r["query"]].items():
            if any(e * 5000 > r["at"] and at < ends[id] - (10_000 if id in log["main"][0]["rules"] else 45_000) for e, at in epochs.items()):
                expect("ALERT_FIRES", by_key[id, key], min(epochs.values()), "%s is in the answers of %s, but %s never fired", key, sorted(epochs)[:4], id)
    for (rule, key), found in by_key.items():
        expect("ALERT_ONCE", len(found) <= 1, found[-1].get("firing", done) if found else done, "%s of %s made %d incidents, since %s", key, rule, len(found), [i["since"] for i in found])
    for c in good("end-alerts"):
        firing = {(a["rule"], a["key"]["dst_ip"]) for a in c["reply"]["alerts"] if "key" in a}
        for rule in log["main"][0]["rules"]:
            old = [k for r, k in firing if r == rule and (max(shown[rules[rule]["query"]][k], default=0) + 1) * 5000 < c["at"] - 70_000]
            expect("ALERT_LIST", (rule, STEADY) in firing and not old, c["at"], "%s lists %s", rule, sorted(k for r, k in firing if r == rule))
    for c in good("end-rules"):
        expect("RULE_ENDS", not c["reply"]["rules"], c["at"], "left: %s", c["reply"]["rules"])

    # Incidents.
    for c in good("end-incident", 200, 404):
        expect("INCIDENT_KEPT", c["status"] == 200 and c["reply"]["state"] == "ended", c["at"], "%s: %s %s", c["path"], c["status"], c["reply"].get("state"))
    for c in good("get-queries")[-1:] if log["done"] else ():
        left = [q["id"] for q in c["reply"]["queries"] if q["owner"] == "(incidents)" and q["state"] == "standing"]
        expect("FOLLOW_UPS_END", not left, c["at"], "%s still stand", left)

    # The audit log.
    audits = [c["reply"]["entries"] for c in good("end-audit")]
    for audit in audits:
        expect("AUDIT", audit == audits[0], done, "the coordinators' audit logs differ")
    if audits and len(audits[0]) < 1000:
        subjects = {w for e in audits[0] for w in re.findall(r"[\w-]+", e.get("subject") or "")}
        for id in list(queries) + list(revoked) + list(rules):
            expect("AUDIT", id in subjects, done, "%s is not in the audit log", id)

    print("seed %d: %d coordinators, %d switches, %d faults, %d answers and revisions" % (seed, len(nodes), run["switches"], len(faults), len(answers)))
    for note in log["note"]:
        print("note:", note["text"])
    for name in sorted(tested):
        print("%-7s %-16s %6d of %d" % ("BROKEN" if broken[name] else "held", name, len(broken[name]), tested[name]))
    with open(os.path.join(directory, "report.txt"), "w") as report:
        for name in sorted(broken):
            for i, text in enumerate(broken[name]):
                print(name, text, file=report)
                if i < 4:
                    print(name, text[:500])
    failed = any(broken.values()) or not log["done"]
    print("FAILED" if failed else "PASSED", "- the record and report.txt are in", directory)
    return int(failed)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", help="for the lab and the record; a new temporary one by default")
    parser.add_argument("--check", metavar="DIR", help="only check this record")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--switches", type=int, default=6)
    parser.add_argument("--retention", type=int, default=90, help="in seconds")
    parser.add_argument("--faults", type=int, help="by default each kind once")
    parser.add_argument("--kinds", help="some of " + ", ".join(KINDS + CUTS + LONG))
    parser.add_argument("--isolate", action="store_true", help="adds cuts; needs root")
    parser.add_argument("--all-queries", action="store_true", help="adds " + ", ".join(MORE))
    args = parser.parse_args()
    STANDING.update(MORE if args.all_queries else {})
    if not args.check:
        args.dir = os.path.abspath(args.dir or tempfile.mkdtemp(prefix="promises-"))
        os.makedirs(args.dir, exist_ok=True)
        Recorder(args).run()
    sys.exit(check(args.check or args.dir))
