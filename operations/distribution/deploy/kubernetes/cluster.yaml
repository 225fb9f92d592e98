# A cluster file for `cluster manifests`. Each host becomes a pod, so it has one node, and its name is its address.
# Zones are values of the label topology.kubernetes.io/zone. The player addresses must lead to the gateways' load balancers.
format_version: 1
base_port: 21000
hosts:
- {name: lock-0, address: lock-0, bind_address: 0.0.0.0, zone: zone-a, nodes: [lock-0]}
- {name: lock-1, address: lock-1, bind_address: 0.0.0.0, zone: zone-b, nodes: [lock-1]}
- {name: lock-2, address: lock-2, bind_address: 0.0.0.0, zone: zone-c, nodes: [lock-2]}
- {name: commitlog-0, address: commitlog-0, bind_address: 0.0.0.0, zone: zone-a, nodes: [commitlog-0]}
- {name: commitlog-1, address: commitlog-1, bind_address: 0.0.0.0, zone: zone-b, nodes: [commitlog-1]}
- {name: commitlog-2, address: commitlog-2, bind_address: 0.0.0.0, zone: zone-c, nodes: [commitlog-2]}
- {name: chunkstore-0, address: chunkstore-0, bind_address: 0.0.0.0, zone: zone-a, nodes: [chunkstore-0]}
- {name: chunkstore-1, address: chunkstore-1, bind_address: 0.0.0.0, zone: zone-b, nodes: [chunkstore-1]}
- {name: chunkstore-2, address: chunkstore-2, bind_address: 0.0.0.0, zone: zone-c, nodes: [chunkstore-2]}
- {name: worker-0, address: worker-0, bind_address: 0.0.0.0, zone: zone-a, nodes: [worker-0]}
- {name: worker-1, address: worker-1, bind_address: 0.0.0.0, zone: zone-b, nodes: [worker-1]}
- {name: worker-2, address: worker-2, bind_address: 0.0.0.0, zone: zone-c, nodes: [worker-2]}
- {name: gateway-0, address: gateway-0, bind_address: 0.0.0.0, zone: zone-a, nodes: [gateway-0], player_address: play-0.example.com}
- {name: gateway-1, address: gateway-1, bind_address: 0.0.0.0, zone: zone-b, nodes: [gateway-1], player_address: play-1.example.com}
- {name: gateway-2, address: gateway-2, bind_address: 0.0.0.0, zone: zone-c, nodes: [gateway-2], player_address: play-2.example.com}
