#!/usr/bin/env python3
"""Follows the README's demo, the tutorial and the deployment guide on two cores, in a fresh clone (P69, P73, P74).

    sudo lab/promises/follow_the_guides.py tutorial|demo|deployment       # from the repository's root; 2 to 5 minutes each

The deployment is the guide's rehearsal on one machine, in a network namespace of its own. It leaves out `useradd` and systemd.
It exits with 1 if a promise was broken.
"""
import argparse, json, os, re, signal, socket, ssl, struct, subprocess, sys, tempfile, threading, time

VERSIONS = ["highwater/%d" % n for n in range(1, 20)]
failures, children = [], []


def expect(holds, text):
    failures.extend([text] * (not holds))
    print("held  " if holds else "BROKEN", text, flush=True)


def sh(command, timeout=600):
    try:
        done = subprocess.run(command, shell=True, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout)
    except subprocess.TimeoutExpired:
        return None, "it still ran after %d s" % timeout
    return done.returncode, done.stdout


def step(command, code=0):
    started, (got, output) = time.time(), sh(command)
    print(output[-1500:], end="")
    expect(got == code, "`%s` exited with %s after %.0f s" % (command, got, time.time() - started))
    return output


def start(name, command):
    with open(name + ".log", "a") as log:
        children.append(subprocess.Popen(command, shell=True, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True))
    return children[-1]


def stop(child):
    if child.poll() is None:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()


def tutorial():
    lines = "".join(re.findall(r"```sh\n(.*?)```", open("docs/tutorials/first-answer.md").read(), re.S)).splitlines()
    try:
        for line in lines:
            if line.startswith("export "):
                os.environ.update([line[7:].split("=")])
            elif line.startswith("kill "):  # Its pattern could match another checkout's tutorial, and the shell that ran it.
                found = sh(re.search(r"\$\((.*)\)", line).group(1))[1].split()
                pid = json.load(open("run/first/cluster.json"))["processes"][0]["pid"]
                expect(str(pid) in found, "the pattern finds coordinator-0")
                os.kill(pid, signal.SIGKILL)
            else:
                output = step(line, 3 if " explain " in line else 0)
                if line.endswith(" status"):
                    expect(output.strip().endswith("All is well."), "status ends with `All is well.`")
                if " watch " in line:
                    expect(output.count("from 16 of 16 switches") >= 2, "two answers have all 16 switches")
                if " history " in line:
                    expect("no_data" not in output and "DEGRADED" not in output.upper(), "the history has no bad answer")
        expect(not sh("pgrep -f -- '[-]Dhighwater.lab=%s/run/first'" % os.getcwd())[1], "`lab down` left nothing")
    finally:
        sh("./highwater lab down --dir run/first")


def demo():
    code, output = sh("./highwater demo --epochs 16")
    print(output)
    expect(code == 0 and "http://" in output and "203.0.113.0/24" in output, "the demo printed the console's link, found the flood, and exited with %s" % code)


def talks(host, port, certificate=None, tls=True):
    """Whether the port answers plain text, or ends a handshake without an alert. It may close a connection that then says nothing."""
    with socket.create_connection((host, port), 3) as raw:
        try:
            if not tls:
                raw.sendall(b"GET /readyz HTTP/1.1\r\nHost: x\r\n\r\n")
                return raw.recv(100)[:1] not in (b"", b"\x15")
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.set_alpn_protocols(VERSIONS)
            if certificate:
                context.load_cert_chain(certificate + ".pem", certificate + ".key")
            with context.wrap_socket(raw) as wrapped:
                wrapped.settimeout(1.5)
                wrapped.recv(100)
                return True
        except socket.timeout:
            return True
        except OSError as error:
            return tls and "ALERT" not in str(error)


def first_bytes(flows):
    """Notes how each direction of each TCP connection begins."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    opened = {}
    while True:
        ip = tap.recv(160)
        if ip[9] == 6:
            tcp = ip[4 * (ip[0] & 15):]
            flow, sequence, data = (ip[12:20],) + struct.unpack(">HH", tcp[:4]), struct.unpack(">I", tcp[4:8])[0], tcp[4 * (tcp[12] >> 4):]
            if tcp[13] & 2:
                opened[flow] = (sequence + 1) % 2**32
            elif data and opened.get(flow) == sequence:
                flows[flow] = data[:2]


def deployment():
    step("ip link set lo up && ip address add 192.0.2.1/32 dev lo")
    step("mkdir opt etc && tar -xf cli/target/highwater-0.1.0.tar -C opt --strip-components=1 && mkdir bin && ln -s $PWD/opt/bin/highwater bin/")
    os.environ["PATH"] = os.path.abspath("bin") + ":" + os.environ["PATH"]
    os.chdir("etc")
    hashed = re.search(r"admin_token_sha256: .*", step("highwater cert authority --dir pki")).group(0)
    step("for n in 1 2 3; do highwater cert issue --dir pki --coordinator hw$n --host 127.0.0.$n; done")
    step("highwater cert issue --dir pki --switches 0-2 && cp pki/*.pem pki/hw*.key pki/switch*.key .")
    step("highwater cert authority --dir other >/dev/null && highwater cert issue --dir other --coordinator hw2 --host 127.0.0.2 && highwater cert issue --dir other --switches 0")
    flows, files = {}, {}
    threading.Thread(target=first_bytes, args=(flows,), daemon=True).start()
    example = {name: re.sub(r"hw(\d).example.net", r"127.0.0.\1", open("../opt/examples/%s.yaml" % name).read()) for name in ("coordinator", "switch")}
    for n in (1, 2, 3):
        text = re.sub(r"admin_token_sha256: .*", hashed, example["coordinator"]).replace("0.0.0.0", "127.0.0.%d" % n).replace("\nname: hw1", "\nname: hw%d" % n)
        files["hw%d" % n] = re.sub(r"hw1\.(pem|key)", r"hw%d.\1" % n, text).replace("/var/lib/highwater", "data-%d" % n)
        files["switch-%d" % (n - 1)] = example["switch"].replace("switch-0", "switch-%d" % (n - 1)).replace("ipfix://127.0.0.1:4739", "capture://in%d" % (n - 1))
    for name, text in files.items():
        open(name + ".yaml", "w").write(text)
    nodes = []
    for n in (1, 2, 3):
        step("install -d -m 700 data-%d && highwater coordinator init --config hw%d.yaml" % (n, n))
        nodes.append(start("hw%d" % n, "exec highwater coordinator --config hw%d.yaml" % n))
    os.environ.update(HIGHWATER_COORDINATORS=",".join("https://127.0.0.%d:8400" % n for n in (1, 2, 3)), HIGHWATER_CA="pki/ca.pem", HIGHWATER_TOKEN=open("pki/admin.token").read().strip())
    output = sh("highwater status --timeout 1m")[1]
    expect("hw1" in output and "leader" in output.lower(), "status replies:\n" + output)
    for d in range(3):
        step("ip link add in%d type veth peer name out%d && ip link set in%d up && ip link set out%d up" % (d, d, d, d))
        start("switch-%d" % d, "exec highwater switch --config switch-%d.yaml" % d)

    def send():
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        for _ in range(30_000):
            for d in range(3):
                ip = struct.pack(">BBHIBBH4B4B", 0x45, 0, 100, 0, 64, 17, 0, 198, 51, 100, d + 1, 203, 0, 113, 1)
                tap.sendto(b"\x02" * 12 + b"\x08\x00" + ip + bytes(80), ("out%d" % d, 0))
            time.sleep(0.02)
    threading.Thread(target=send, daemon=True).start()
    time.sleep(25)
    step("highwater devices")
    watch = start("watch", "exec highwater query add --watch 'SELECT src_ip HAVING SUM(bytes) > 10% WITHIN 10%'")
    time.sleep(22)
    stop(nodes[0])
    time.sleep(6)
    nodes[0] = start("hw1", "exec highwater coordinator --config hw1.yaml")
    step("curl -sf --noproxy '*' --cacert ca.pem --retry 90 --retry-delay 1 --retry-all-errors https://127.0.0.1:8400/readyz")
    time.sleep(15)
    stop(watch)
    output = open("watch.log").read()
    print(output[-1200:])
    expect(output.count("from 3 of 3 switches") >= 6 and all("198.51.100.%d" % d in output for d in (1, 2, 3)), "%d answers had all three switches, through a kill" % output.count("from 3 of 3 switches"))

    plain = [flow[1:] for flow, begins in list(flows.items()) if begins not in (b"\x16\x03", b"\x15\x03")]
    expect(len(flows) > 20 and not plain, "of %d directions of connections, these did not begin with TLS: %s" % (len(flows), plain))
    ports = sorted(row.split()[4] for row in sh("ss -Htuln")[1].splitlines())
    expect(len(ports) == 12 and all(re.search(r"127\.0\.0\.[123]\]?:840[0-3]$", p) for p in ports), "nothing listens but the four ports of each: %s" % ports)
    for host in ("127.0.0.1", "127.0.0.3"):  # The first has been restarted.
        for port in (8400, 8401, 8402, 8403):
            expect(not talks(host, port, tls=False), "%s:%d refuses plain text" % (host, port))
        for port, good, foreign in ((8401, "hw2", "other/hw2"), (8402, "hw2", "other/hw2"), (8403, "switch-0", "other/switch-0")):
            got = [talks(host, port, certificate) for certificate in (None, foreign, good)]
            expect(got == [False, False, True], "%s:%d with no certificate, a foreign one and its own authority's: %s" % (host, port, got))
    stop(nodes[1])

    impostor = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    impostor.load_cert_chain("other/hw2.pem", "other/hw2.key")
    impostor.set_alpn_protocols(VERSIONS)
    for port in (8401, 8402, 8403):
        with socket.create_server(("127.0.0.2", port)) as server:
            server.settimeout(40)
            try:
                raw = server.accept()[0]
                raw.settimeout(10)
                heard = impostor.wrap_socket(raw, server_side=True).recv(10)
            except socket.timeout:
                heard = "no call"
            except OSError:
                heard = b""
            expect(not heard, "a node that calls port %d tells a foreign certificate nothing: %s" % (port, heard))
    for child in children:
        stop(child)

    def refused(what, kind, text):
        open("bad.yaml", "w").write(text)
        code, output = sh("exec highwater %s --config bad.yaml" % kind, 25)
        lines = [line for line in output.splitlines() if "ThreadPriorityPolicy" not in line and line != "WARNING: Using incubator modules: jdk.incubator.vector"]  # The JVM's own.
        expect(code and len(lines) == 1, "%s stops a %s with code %s and %d lines: %s" % (what, kind, code, len(lines), output.strip()[:300]))
    good, api = files["hw1"], re.search(r"^api: .*", files["hw1"], re.M).group(0)
    for address in ("0.0.0.0", "[::]", "192.0.2.1", "[::ffff:192.0.2.1]", "0"):
        refused("plain HTTP on " + address, "coordinator", good.replace(api, 'api: {listen: "%s:8400"}' % address))
    for what, text in {
            "an unknown key": good + "colour: red\n", "a key given twice": good + "name: hw1\n", "an empty file": "", "bad YAML": good + "x: [\n",
            "a short retention": good + "retention_seconds: 5\n", "a headroom of NaN": good + "admission: {headroom: .nan}\n", "a port of 99999": good.replace(":8403", ":99999"),
            "a missing key file": good.replace("hw1.key", "none.key"), "another's certificate": good.replace("hw1.pem", "hw2.pem").replace("hw1.key", "hw2.key"),
            "another's key": good.replace("hw1.key", "hw2.key"), "another's key for the API": good.replace(api, api.replace("hw1.key", "hw2.key")),
            "a foreign authority": good.replace("ca.pem", "other/ca.pem"), "a file for data_dir": good.replace("data-1", "ca.pem"),
            "another machine's address": good.replace("\nlisten: 127.0.0.1", "\nlisten: 192.0.2.2"),
            "another machine's address for the API": good.replace(api, api.replace("127.0.0.1", "192.0.2.2"))}.items():
        refused(what, "coordinator", text)
    good = example["switch"]
    for what, text in {
            "an unknown key": good + "colour: red\n", "an empty file": "", "a missing trace": good.replace("ipfix://127.0.0.1:4739", "none.pcap"),
            "a coordinator's certificate": good.replace("switch-0", "hw1"), "another's key": good.replace("switch-0.key", "switch-1.key"),
            "a foreign authority": good.replace("ca.pem", "other/ca.pem"), "a coordinator without a port": good.replace(":8403", ""),
            "another machine's address": good.replace("127.0.0.1:4739", "192.0.2.2:4739")}.items():
        refused(what, "switch", text)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("guide", choices=("tutorial", "demo", "deployment"))
    parser.add_argument("--dir")
    parser.add_argument("--built", metavar="ARCHIVE", help="for the deployment, in place of building it")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    os.environ.pop("HIGHWATER_NO_BUILD", None)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    if not args.inside:
        script, directory = os.path.abspath(__file__), os.path.abspath(args.dir or tempfile.mkdtemp(prefix="guides-"))
        subprocess.run(["git", "clone", "-q", ".", directory], check=True)
        os.chdir(directory)
        if args.guide == "deployment":
            step("mkdir cli/target && cp %s cli/target" % args.built if args.built else "mvn -B -q -DskipTests package")
            os.execvp("unshare", ["unshare", "--net", script, "deployment", "--inside"])
    try:
        globals()[args.guide]()
    finally:
        for child in children:
            stop(child)
    print("FAILED" if failures else "PASSED")
    sys.exit(bool(failures))
