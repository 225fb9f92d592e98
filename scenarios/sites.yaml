schema_version: 1
name: sites
description: >
  Three zones with a round trip of 10 ms between them, under an eighth of the standard load. The zone of the lock leader then
  loses power.
seed: 1012
deployment: {gateway_count: 3, worker_count: 3, zone_count: 3, inter_zone_round_trip_ms: 10}
world: {side_chunks: 160, initial_items_per_player: 1500, item_type_count: 64}
regions:
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 320, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
groups:
  town:
    player_count: 100
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    arrivals: {process: poisson, edits_per_s: 4}
    actions:
      - {type: block_edit, weight: 60}
      - {type: container_exchange, weight: 15, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: container_transfer, weight: 16, target: {skew: {distribution: zipf, exponent: 1.0}}}
      - {type: trade, weight: 8, target: {group: town, min_distance_chunks: 1}}
      - {type: trade, weight: 1, target: {group: builders}}
  builders:
    player_count: 1400
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 66}
      - {type: container_exchange, weight: 10}
      - {type: container_transfer, weight: 22}
      - {type: trade, weight: 2, target: {group: builders}}
machines:
  hopper_chains: {count: 320, region: homes, topology: ring, chunk_count: {distribution: uniform, min: 2, max: 4}, period_ticks: 8, synchronized: false}
phases:
  - {name: warmup, duration_s: 20, measured: false}
  - {name: steady, duration_s: 30}
  - {name: site_loss, duration_s: 15}
  - {name: two_sites, duration_s: 20}
faults:
  - {phase: site_loss, offset_s: 1, duration_s: 34, type: power_loss, target: {selection: zone_of_lock_leader, roles: [lock, storage, worker, gateway]}}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, phases: [steady, two_sites], actions: [block_edit], per: [phase, group]}
    - {metric: ack_p99_ms, max: 200, phases: [steady, two_sites], per: [phase, group, action]}
    - {metric: visibility_p99_ms, max: 200, phases: [steady, two_sites], per: [phase, group]}
    - {metric: outcome_max_ms, max: 10000, phases: [site_loss]}
    - {metric: failed_fraction, max: 0, phases: [steady, two_sites]}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [ack_p50_ms, failed_fraction, saved_edits_per_s, server_cpu_cores]
