# docs/reference/switch-configuration.md describes every key. Paths are relative to this file.
# The switch's id is the one in its certificate.
tls: {authority: ca.pem, certificate: switch-0.pem, key: switch-0.key}
coordinators: ["hw1.example.net:8403", "hw2.example.net:8403", "hw3.example.net:8403"]
source:
  from: ipfix://127.0.0.1:4739
  # Unless the exporter states them, add sampling_rate and active_timeout_ms.
  # 'highwater source check' prints those, and any other facts that it needs.
