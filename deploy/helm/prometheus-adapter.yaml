# Values for the chart prometheus-community/prometheus-adapter. They give the relays' autoscaler its metric.
rules:
  custom:
    - seriesQuery: tuvalo_fanout_utilization_ratio{namespace!="",pod!=""}
      resources: {overrides: {namespace: {resource: namespace}, pod: {resource: pod}}}
      name: {as: tuvalo_relay_utilization}
      # A relay has one series for each resource, and is full when any of them is 1.
      metricsQuery: max by (<<.GroupBy>>) (<<.Series>>{<<.LabelMatchers>>})
