# The same file on every coordinator, but for "name" and its own certificate.
# docs/reference/configuration.md describes every key. Paths are relative to this file.
name: hw1
# Where it runs, if the coordinators are far apart: see docs/how-to/sites.md.
# site: fra
data_dir: /var/lib/highwater
tls: {authority: ca.pem, certificate: hw1.pem, key: hw1.key}
listen: 0.0.0.0
coordinators:
  - {name: hw1, api: "https://hw1.example.net:8400", log: "hw1.example.net:8401", peer: "hw1.example.net:8402", switches: "hw1.example.net:8403"}
  - {name: hw2, api: "https://hw2.example.net:8400", log: "hw2.example.net:8401", peer: "hw2.example.net:8402", switches: "hw2.example.net:8403"}
  - {name: hw3, api: "https://hw3.example.net:8400", log: "hw3.example.net:8401", peer: "hw3.example.net:8402", switches: "hw3.example.net:8403"}
api: {listen: "0.0.0.0:8400", certificate: hw1.pem, key: hw1.key}

# The longest round trip to a switch (those between sites are measured), and this machine's link to the other coordinators.
# network: {round_trip_ms: 40, link_bits_per_second: 2500000000}

# These two are read only when the cluster is formed.
switches: "0-2"
admin_token_sha256: "PRINTED BY highwater cert authority"
