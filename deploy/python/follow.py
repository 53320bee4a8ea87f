#!/usr/bin/env python3
"""Prints every answer of a Highwater cluster as a line of JSON, through failovers.

    . pki/client.env; python3 follow.py [QUERY_ID]

It needs only Python's own library.
"""
import http.client
import itertools
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

# A coordinator that is in touch with a majority sends a comment every 250 ms.
SILENCE_SECONDS = 1


def follow(coordinators, token, authority=None, query=None):
    """Yields each answer and revision once, in the order of publication."""
    tls = ssl.create_default_context(cafile=authority)
    # A stream that only said "now" would skip what is published while we change coordinator.
    wanted = {"from_epoch": int(time.time()) // 5 - 1, **({"query": query} if query else {})}
    headers = {"Authorization": f"Bearer {token}"}
    for coordinator in itertools.cycle(coordinators):
        url = f"{coordinator}/v1/answers/stream?{urllib.parse.urlencode(wanted)}"
        try:
            request = urllib.request.Request(url, headers=headers)
            with urllib.request.urlopen(request, timeout=SILENCE_SECONDS, context=tls) as stream:
                # Another cluster, as after a restore, then refuses us, since its positions differ.
                headers["Highwater-Cluster"] = stream.headers["Highwater-Cluster"]
                event = {}
                for line in stream:
                    if line != b"\n":
                        field, _, value = line.partition(b": ")
                        event[field] = value
                    elif b"data" in event:  # Only an event that has ended is whole.
                        headers["Last-Event-ID"] = event[b"id"].decode().strip()
                        yield json.loads(event.pop(b"data"))
        except urllib.error.HTTPError as refusal:
            if refusal.code < 500 and refusal.code != 429:
                sys.exit(f"{coordinator}: {refusal.code} {refusal.read().decode()}")
            print(f"{coordinator}: {refusal}", file=sys.stderr)
        except (OSError, http.client.HTTPException) as failure:
            print(f"{coordinator}: {failure}", file=sys.stderr)
        time.sleep(0.1)


if __name__ == "__main__":
    for answer in follow(
        os.environ["HIGHWATER_COORDINATORS"].split(","),
        os.environ["HIGHWATER_TOKEN"],
        os.environ.get("HIGHWATER_CA"),
        *sys.argv[1:2],
    ):
        print(json.dumps(answer), flush=True)
