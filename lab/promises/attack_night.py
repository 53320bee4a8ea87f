#!/usr/bin/env python3
"""Two attacks on one customer with nobody watching, and their reports after a restart of every coordinator.

    lab/promises/attack_night.py traces               # from the repository's root; about 4 minutes
    lab/promises/attack_night.py sflow

An ordinary operator has rules for hosts, /24s, /20s, /16s and customers. One host gets NTP replies from a /18 at switch 0.
A little later a /20 gets SYNs from forged sources at switch 1. The leader is killed during both.
It exits with 1 unless there are two incidents, each with a right report.
"""
import argparse, calendar, json, math, os, random, signal, struct, subprocess, sys, tempfile, time
import promise_recorder
from live_input import free_port, sleep_until, udp_socket
from promise_recorder import T0, address
from promise_scenarios import Scenario

SAMPLING = 4096
HOST, CARPET, REFLECTORS = "198.18.200.7", "198.18.16.0/20", "100.64.64.0/18"
BITS = {HOST: 60e9, CARPET: 200e9}
PACKET_BYTES = 1400


def schedule(seed):
    """When each attack begins and ends, in seconds after the lab's start."""
    r = random.Random(seed)
    return {HOST: (r.uniform(85, 90), r.uniform(130, 135)), CARPET: (r.uniform(95, 105), r.uniform(140, 145))}


def samples(seed, switches, device, index):
    """One packet in 4,096 of a switch's epoch, each as a record of that many."""
    r = random.Random("%d/%d/%d" % (seed, device, index))
    host, carpet, reflectors, customer = (address(text.split("/")[0]) for text in (HOST, CARPET, REFLECTORS, "198.18.0.0"))
    port = lambda: r.randrange(1024, 65536)
    attack = (HOST, lambda: (reflectors + r.randrange(1 << 14), host, 123, port(), 17, 0)) if device == 0 else (
        CARPET, lambda: (r.randrange(1 << 24, 224 << 24), carpet + r.randrange(1 << 12), port(), 443, 6, 2))
    usual = lambda: ((20 << 24) + r.randrange(1 << 20), customer + r.randrange(1 << 16), 443, port(), 6, 16)
    out = []
    for (start, end), bits, packet in (((0, math.inf), 1.5e9, usual), (schedule(seed)[attack[0]], BITS[attack[0]], attack[1])):
        at = max(start, 5 * index)
        while (at := at + r.expovariate(bits / 8 / PACKET_BYTES / SAMPLING)) < min(end, 5 * index + 5):
            out.append((T0 + int(1000 * at), *packet(), SAMPLING, SAMPLING * PACKET_BYTES, 7 + device, device))
    return sorted(out)


class Night(Scenario):
    def send_sflow(self, device, port):
        out, datagrams, count = udp_socket(), 0, 0
        for index in range(int(time.time()) // 5 + 1 - self.origin, 1000):
            rows = samples(self.args.seed, 2, device, index)
            for i in range(0, len(rows), 7):
                body = b""
                for x in rows[i:i + 7]:
                    count += 1
                    body += struct.pack(">20I", 1, 72, count, 1, SAMPLING, 0, 0, x[9], 2, 1, 3, 32, PACKET_BYTES, x[5], *x[1:5], x[6], 0)
                datagrams += 1
                sleep_until(5 * self.origin + (x[0] - T0) / 1000)
                out.sendto(struct.pack(">7I", 5, 1, 0xC00002FE, 0, datagrams, 0, len(body) // 80) + body, ("127.0.0.1", port))

    def listen_for_sflow(self):
        self.signal(self.switches, signal.SIGKILL)
        for device, p in enumerate(self.switches):
            port, path, tls = free_port(), "%s/switch-%d.yaml" % (self.dir, device), "%s/tls/switch-%d" % (self.lab, device)
            with open(path, "w") as out:
                json.dump(dict(coordinators=p["command"][p["command"].index("--coordinators") + 1].split(","),
                               source={"from": "sflow://127.0.0.1:%d" % port, "max_packet_bytes": 1500},
                               tls=dict(authority=self.lab + "/tls/ca.pem", certificate=tls + ".pem", key=tls + ".key")), out)
            self.listeners.append(subprocess.Popen(["./highwater", "switch", "--config", path], stdout=open(p["log"], "a"), stderr=subprocess.STDOUT))
            self.spawn(self.send_sflow, device, port)

    def exercise(self, _):
        self.open_lab()
        if self.args.input == "sflow":
            self.listen_for_sflow()
        self.settle(None, "PUT", "/v1/alerts/destinations/noc", dict(kind="webhook", url=self.serve_hook("127.0.0.1") + "/hook"))
        self.token = self.settle(None, "POST", "/v1/tokens", dict(owner="ana", role="operator"))[1]["token"]
        self.settle(None, "PUT", "/v1/lists/customers", {"entries": {"198.18.0.0/16": "acme"}})
        sleep_until(5 * self.origin + 65)
        for key in ("dst_ip", "dst_ip/24", "dst_ip/20", "dst_ip/16", "dst_ip@customers"):
            status, query = self.settle(None, "POST", "/v1/queries", dict(name=key, text="SELECT %s HAVING SUM(bytes) > 10 Gbps WITHIN 25%%" % key), key=key)
            assert status == 201 and 5 * (query["first_epoch"] - self.origin) <= 85, query
            self.settle(None, "POST", "/v1/alerts/rules", dict(query=query["id"], destination="noc"))
        sleep_until(5 * self.origin + self.random.uniform(100, 120))
        leader = self.leader()
        self.signal([leader], signal.SIGKILL)
        sleep_until(5 * self.origin + 150)
        self.start([leader])
        sleep_until(5 * self.origin + 215)
        self.signal(self.nodes, signal.SIGKILL)
        self.start(self.nodes)
        self.all_ready()
        self.judge()

    def judge(self):
        listed = self.settle(None, "GET", "/v1/incidents")[1]["incidents"]
        self.expect(sorted(i["title"] for i in listed) == sorted(BITS), "the incidents are %s" % [i["title"] for i in listed])
        left = [q["name"] for q in self.settle(None, "GET", "/v1/queries")[1]["queries"] if q["owner"] != "ana" and q["state"] == "standing"]
        self.expect(not left, "follow-ups that still stand: %s" % left)
        truths = {HOST: dict(protocols=["udp"], source_ports=["udp 123"], destination_ports=[], sources=[REFLECTORS], entry_points=["switch 0, interface 7"]),
                  CARPET: dict(protocols=["tcp"], source_ports=[], destination_ports=["tcp 443"], sources=[], entry_points=["switch 1, interface 8"])}
        for i in [self.settle(None, "GET", "/v1/incidents/" + i["id"])[1] for i in listed if i["title"] in BITS]:
            title = i["title"]
            seconds = [i[end] and calendar.timegm(time.strptime(i[end], "%Y-%m-%dT%H:%M:%SZ")) - 5 * self.origin for end in ("start", "end")]
            true = schedule(self.args.seed)[title]
            self.expect(all(s and abs(s - t) < 5 for s, t in zip(seconds, true)), "%s lasted %s, and truly from %.1f to %.1f" % (title, seconds, *true))
            self.expect(abs(i["peak"]["value"] / BITS[title] - 1) < 0.1, "its peak is %.3g, and truly %.3g" % (i["peak"]["value"], BITS[title]))
            found = {name: [row["text"] for row in b["rows"]] for name, b in i["breakdowns"].items()}
            self.expect(found == truths[title], "its traffic is %s" % found)
            subprocess.run(["./highwater", "incident", "show", i["id"], "--markdown", "--cluster", self.lab])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("input", choices=("traces", "sflow"))
    parser.add_argument("--dir")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    args = parser.parse_args(namespace=argparse.Namespace(kinds="none", faults=2, coordinators=3, switches=2, retention=3600, isolate=False))
    args.dir = os.path.abspath(args.dir or tempfile.mkdtemp(prefix="promises-"))
    os.makedirs(args.dir, exist_ok=True)
    promise_recorder.records = samples if args.input == "traces" else lambda *_: []
    night = Night(args)
    night.listeners = []
    try:
        night.run()
    finally:
        for listener in night.listeners:
            listener.kill()
    print("FAILED" if night.failures else "PASSED")
    sys.exit(bool(night.failures))
