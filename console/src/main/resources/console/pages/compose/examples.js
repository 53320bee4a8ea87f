// Queries to start from, and the language on a card. A browser test has the coordinator parse each example.

export const EXAMPLES = [
  ['heavy-prefixes', 'Where most of the bytes go', 'SELECT dst_ip/24\nHAVING SUM(bytes) > 1% OF total\nWITHIN 10%'],
  ['superspreaders', 'Hosts that scan or spread', 'SELECT src_ip\nHAVING COUNT(DISTINCT dst_ip) > 2000\nWITHIN 25%'],
  ['ddos-victims', 'Networks reached by very many sources', 'SELECT dst_ip/24\nHAVING COUNT(DISTINCT src_ip) > 1000\nWITHIN 30%'],
  ['amplification', 'Targets of DNS, NTP, SSDP or memcached replies', 'SELECT dst_ip/24, src_port\nWHERE proto = udp AND src_port IN (53, 123, 1900, 11211)\nHAVING SUM(bytes) > 2% OF matched\nWITHIN 20%'],
  ['syn-floods', 'Services that get most of the bare SYNs', 'SELECT dst_ip, dst_port\nWHERE proto = tcp AND tcp_flags HAS (syn, NOT ack)\nHAVING SUM(packets) > 1% OF matched\nWITHIN 20%'],
  ['port-scans', 'Sources that try many ports of one host', 'SELECT src_ip, dst_ip\nWHERE proto = tcp AND tcp_flags HAS (syn, NOT ack)\nHAVING COUNT(DISTINCT dst_port) > 500\nWITHIN 30%'],
  ['customer-senders', 'Who sends the most to one customer', 'SELECT src_ip/16\nWHERE dst_ip IN (203.0.113.0/24, 2001:db8::/32)\nHAVING SUM(bytes) > 5% OF matched\nWITHIN 20%'],
  ['floods', 'Hosts that get over 10 Gbps', 'SELECT dst_ip\nHAVING SUM(bytes) > 10 Gbps\nWITHIN 20%'],
  ['services', 'The mix of protocols and ports', 'SELECT proto, src_port\nHAVING SUM(bytes) > 0.5% OF total\nWITHIN 10%'],
  ['slow-scans', 'Hosts that scan too slowly to show in 5 s', 'SELECT src_ip\nHAVING COUNT(DISTINCT dst_ip) > 2000 OVER 1m\nWITHIN 25%'],
  ['top-talkers', 'The 20 networks that sent the most in 5 minutes', 'SELECT src_ip/16\nHAVING SUM(bytes) > 0.1% OF total OVER 5m\nWITHIN 20% LIMIT 20'],
  ['top-destinations', 'The 20 busiest hosts, at a threshold that admission chooses', 'SELECT dst_ip BY SUM(bytes)\nLIMIT 20'],
  ['all-udp', 'One total', 'SELECT SUM(bytes)\nWHERE proto = udp'],
].map(([name, about, text]) => ({ name, about, text }));

export const LANGUAGE = [
  ['Fields', 'src_ip, dst_ip/24, src_port, dst_port, proto, src_as, dst_as, out_if'],
  ['Addresses', 'dst_ip IN (192.0.2.0/24, 2001:db8::/32) AND src_ip NOT IN @trusted'],
  ['Ports', 'dst_port IN (53, 8000-8080) AND src_port != 0'],
  ['Flags', 'tcp_flags HAS (syn, NOT ack)'],
  ['Rates', 'SUM(bytes) > 10 Gbps -- or SUM(packets) > 100 kpps'],
  ['Shares', 'SUM(packets) > 1% OF matched -- or OF total'],
  ['Counts', 'COUNT(DISTINCT dst_ip, dst_port) > 2k'],
  ['By label', 'SUM(bytes) > dst_ip@customers.limit ELSE 10 Gbps AT LEAST 1 Gbps'],
  ['Any length', 'SELECT dst_ip/16..32 HAVING SUM(bytes) > 10 Gbps'],
  ['Windows', 'SUM(bytes) > 200 Mbps OVER 5m'],
  ['Top N', 'SELECT dst_ip BY SUM(bytes) LIMIT 20'],
  ['Totals', 'SELECT SUM(packets) WHERE proto = udp'],
  ['Accuracy', 'WITHIN 10% -- wider costs less; left out, it is chosen'],
];
