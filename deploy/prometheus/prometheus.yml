# An example. The rules and the dashboard expect the job to be called highwater.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [highwater.rules.yml]

scrape_configs:
  - job_name: highwater
    scheme: https
    static_configs:
      - targets: ["coordinator-0.example.net:8400", "coordinator-1.example.net:8400", "coordinator-2.example.net:8400"]
