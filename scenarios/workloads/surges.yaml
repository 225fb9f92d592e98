schema_version: 1
name: surges
description: >
  12,000 players and long machine chains, with one kind of load peak in each phase.
seed: 4002
deployment: {server_core_limit: 16, bot_machine_count: 1, gateway_count: 4, worker_count: 12, zone_count: 3}
world: {side_chunks: 512, initial_cache_state: cold, initial_items_per_player: 1500, item_type_count: 64}
regions:
  entire_world: {center: [0.5, 0.5], size_chunks: [512, 512]}
  town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 240, initial_items: 10000}}
  homes: {instance_count: 2500, center: uniform, size_chunks: [4, 4], containers: {count: 12, initial_items: 5000}}
  vault: {center: [0.2, 0.8], size_chunks: [1, 1], containers: {count: 1, initial_items: 0, unique_item_count: 10}}
  factories: {center: [0.5, 0.5], size_chunks: [256, 256]}
groups:
  town:
    player_count: 800
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.2, reshuffle_period_s: 20}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    view_radius_chunks: 6
    arrivals: {process: poisson, edits_per_s: 4}
    actions: [{type: block_edit, weight: 60}, {type: container_transfer, weight: 30}, {type: trade, weight: 10}]
  builders:
    player_count: 11200
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.7}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    view_radius_chunks: 6
    arrivals: {process: on_off, edits_per_s: 6, mean_on_s: 2, mean_off_s: 4}
    actions: [{type: block_edit, weight: 70}, {type: container_transfer, weight: 28}, {type: trade, weight: 2, target: {group: builders}}]
machines:
  hopper_chains: {count: 2500, region: homes, topology: ring, chunk_count: 3, period_ticks: 8}
  long_lines: {count: 400, region: factories, topology: line, chunk_count: {distribution: uniform, min: 16, max: 64}, period_ticks: 8, reversed_pair_fraction: 0.5}
  synchronized_rings: {count: 2000, region: factories, topology: ring, chunk_count: {distribution: uniform, min: 4, max: 12}, period_ticks: 8, synchronized: true}
phases:
  - {name: warmup, duration_s: 30, measured: false}
  - {name: normal, duration_s: 10}
  - name: burst
    duration_s: 5
    bursts:
      - {offset_s: 1, window_ms: 50, groups: [town, builders], player_count: 2000, action: {type: container_withdraw, target: {region: vault}}}
  - name: far_transfers
    duration_s: 12
    overrides:
      builders:
        actions: [{type: block_edit, weight: 75}, {type: container_transfer, weight: 25, target: {region: homes, min_distance_chunks: 32, skew: {distribution: zipf, exponent: 0.9}}}]
  - name: market
    duration_s: 12
    overrides:
      builders:
        actions: [{type: block_edit, weight: 85}, {type: trade, weight: 15, reciprocal_probability: 0.3, target: {group: builders, skew: {distribution: zipf, exponent: 0.8}}}]
  - name: explosions
    duration_s: 10
    overrides:
      builders:
        actions: [{type: block_edit, weight: 998}, {type: explosion, weight: 2, chunk_count: {distribution: weighted, values: [9, 25, 64], weights: [6, 3, 1]}, blocks_per_chunk: 200}]
  - {name: town_peak, duration_s: 10, overrides: {town: {rate_multiplier: 10}}}
  - {name: after_town_peak, duration_s: 5}
  - {name: world_peak, duration_s: 10, overrides: {town: {rate_multiplier: 5}, builders: {rate_multiplier: 5}}}
  - {name: drain, duration_s: 2, measured: false}
  - {name: recovered, duration_s: 8}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [phase, group, action]}
    - {metric: visibility_p99_ms, max: 200, per: [phase]}
    - {metric: saved_rate_ratio, min: 1, phases: [town_peak, world_peak], per: [phase], reference_phase: normal}
    - {metric: failed_fraction, max: 0, per: [phase]}
    - {metric: ticks_per_s, min: 19.9}
    - {metric: expired_session_count, max: 0}
    - {metric: unplanned_process_exit_count, max: 0}
