#!/usr/bin/env python3
"""Measures each switch's upstream bytes on the wire, in a lab that was started with --isolate.

    sudo lab/promises/wire_meter.py LAB_DIR [SECONDS]

Start it beside `lab chaos --isolate --switches-per-process 1`. It adds up the TCP payload of every packet that leaves a
switch's own interface, by the kernel's timestamps. So TLS and retransmissions count, and TCP and IP headers do not.
It ends with the lab, prints each switch's fullest second, and exits with 1 if one is over 250,000 bytes.
"""
import collections, ctypes, json, os, select, socket, struct, sys, time

LIMIT, SO_TIMESTAMPNS, CLONE_NEWNET = 250_000, 35, 0x40000000
lab = sys.argv[1]
end = time.time() + float(sys.argv[2] if len(sys.argv) > 2 else 1800)
spaces = {}
while not spaces:
    if time.time() > end:
        sys.exit("no isolated lab came up in " + lab)
    time.sleep(1)
    try:
        processes = json.load(open(os.path.join(lab, "cluster.json")))["processes"]
        spaces = {p["name"]: "/run/netns/" + p["command"][3] for p in processes if p["role"] == "switch"}
    except (OSError, ValueError):
        pass
taps = {}
for name, space in spaces.items():
    with open(space) as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET):
            sys.exit("cannot enter " + space)
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    tap.bind(("eth0", 0))
    tap.setblocking(False)
    taps[tap] = name
windows, used, resent = collections.defaultdict(collections.deque), collections.Counter(), collections.Counter()
highest, peak, over = {}, {name: (0, 0, 0) for name in spaces}, {}
while time.time() < end and os.path.exists(space):
    time.sleep(0.02)
    for tap in select.select(list(taps), [], [], 1)[0]:
        name = taps[tap]
        while True:
            try:
                ip, stamps, _, source = tap.recvmsg(80, 64)
            except OSError:
                break
            if source[2] != socket.PACKET_OUTGOING or source[1] != 0x0800 or ip[9] != 6:
                continue
            head = 4 * (ip[0] & 15)
            size = struct.unpack(">H", ip[2:4])[0] - head - 4 * (ip[head + 12] >> 4)
            if size <= 0:
                continue
            flow, last = ip[12:20] + ip[head:head + 4], struct.unpack(">I", ip[head + 4:head + 8])[0] + size
            again = size if flow in highest and (highest[flow] - last) % 2**32 < 2**31 else 0
            if not again:
                highest[flow] = last
            seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
            at, window = seconds * 1000 + nanoseconds / 1e6, windows[name]
            window.append((at, size, again))
            used[name] += size
            resent[name] += again
            while window[0][0] <= at - 1000:
                _, size, again = window.popleft()
                used[name] -= size
                resent[name] -= again
            second = (used[name], resent[name], at)
            peak[name] = max(peak[name], second)
            if used[name] > LIMIT:
                over[name, at // 5000] = max(over.get((name, at // 5000), second), second)
for name, second in peak.items():
    print("%-10s fullest second: %7d bytes, %6d of them sent again by TCP, ending at %d" % (name, *second))
for (name, _), second in over.items():
    print("OVER %s: %d bytes, %d of them sent again by TCP, ending at %d" % (name, *second))
sys.exit(1 if over else 0)
