# An example for one outpost. Scraping needs round trips, so each outpost runs its own Prometheus.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: meridian
    scrape_interval: 10s
    scheme: https
    honor_labels: true # the metrics have the label "outpost" too
    tls_config:
      ca_file: mars.ca.crt # from the admin folder
    static_configs:
      - targets: ["m1.example.net:7400", "m2.example.net:7400", "m3.example.net:7400"]
        labels: {outpost: mars}
