schema_version: 1
name: chat
description: >
  Players chat while they build: each sends a line every 10 s. Add --plugin with the jar of examples/chat. The full size has the
  players and nodes of tenfold.yaml.
seed: 1011
deployment:
  bot_machine_count: {full: 60, one_machine: 1}
  gateway_count: {full: 60, one_machine: 3}
  worker_count: {full: 30, one_machine: 3}
  zone_count: 3
world:
  side_chunks: {full: 2048, one_machine: 192}
  initial_items_per_player: 1500
  item_type_count: 64
regions:
  town: {center: [0.5, 0.5], size_chunks: [6, 5]}
  homes: {instance_count: {full: 25000, one_machine: 400}, center: uniform, size_chunks: [4, 4]}
groups:
  town:
    player_count: {full: 2400, one_machine: 400}
    placement: {region: town, chunk_skew: {distribution: zipf, exponent: 1.0}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.27}
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 95}
      - {type: area_chat, weight: 4}
      - {type: private_chat, weight: 1, target: {group: builders}}
  builders:
    player_count: {full: 117600, one_machine: 1600}
    placement: {region: homes, instance_skew: {distribution: zipf, exponent: 0.6}}
    movement: {model: random_waypoint, speed_chunks_per_s: 0.12}
    arrivals: {process: poisson, edits_per_s: 2}
    actions:
      - {type: block_edit, weight: 95}
      - {type: area_chat, weight: 2}
      - {type: private_chat, weight: 3, target: {group: builders}}
phases:
  - {name: warmup, duration_s: {full: 90, one_machine: 20}, measured: false}
  - {name: steady, duration_s: {full: 120, one_machine: 30}}
pass_criteria:
  invariants: all
  limits:
    - {metric: ack_p99_ms, max: 100, per: [group, action]}
    - {metric: message_p99_ms, max: 250, per: [group]}
    - {metric: lost_message_fraction, min: 0, max: 0.001, per: [group]}
    - {metric: failed_fraction, max: 0}
    - {metric: rule_rejected_fraction, max: 0.05, per: [group, action]}
    - {metric: unplanned_process_exit_count, max: 0}
  reported_metrics: [message_p50_ms, saved_edits_per_s, server_cpu_cores, egress_bytes_per_player_s]
