---
apiVersion: v1
kind: Service
metadata:
  name: "${host}"
  labels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/component: ${role}}
spec:
  clusterIP: None
  # Replicas must reach each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/instance: "${host}"}
  ports:
  - {name: nodes, port: ${port}}
  - {name: operations, port: ${operations_port}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${host}"
  labels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/component: ${role}}
spec:
  serviceName: "${host}"
  replicas: 1
  # Otherwise a new image would restart all nodes at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/instance: "${host}"}
  template:
    metadata:
      labels: {app.kubernetes.io/name: wildhearth, app.kubernetes.io/instance: "${host}", app.kubernetes.io/component: ${role}}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: "${zone}"}
      automountServiceAccountToken: false
      enableServiceLinks: false
      # SIGTERM starts a handover of at most 15 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
      - name: wait-for-export
        image: "${image}"
        command: [sh, -c, "until test -f /var/lib/wildhearth/cluster.yaml; do sleep 1; done; sleep 2"]
        securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
        volumeMounts:
        - {name: data, mountPath: /var/lib/wildhearth}
      containers:
      - name: node
        image: "${image}"
        args: [node, --dir, /var/lib/wildhearth, --id, ${node}]
        # No CPU limit: throttling stops a process for longer than a tick.
        resources:
          requests: {cpu: "${cores}", memory: ${memory_gib}Gi}
          limits: {memory: ${memory_gib}Gi}
        startupProbe:
          httpGet: {scheme: HTTPS, port: ${operations_port}, path: /health}
          periodSeconds: 2
          timeoutSeconds: 3
          failureThreshold: 900
        livenessProbe:
          httpGet: {scheme: HTTPS, port: ${operations_port}, path: /health}
          timeoutSeconds: 3
          failureThreshold: 6
        readinessProbe:
          httpGet: {scheme: HTTPS, port: ${operations_port}, path: /ready}
          periodSeconds: 2
          timeoutSeconds: 3
        securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
        volumeMounts:
        - {name: data, mountPath: /var/lib/wildhearth}
        - {name: tmp, mountPath: /tmp}
      # install-exports.sh reaches the volume through this container, also while the node keeps crashing.
      - name: install-export
        image: "${image}"
        command: [sh, -c, "trap 'exit 0' TERM; sleep infinity & wait"]
        resources:
          requests: {cpu: 10m, memory: 16Mi}
          limits: {memory: 256Mi}
        securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
        volumeMounts:
        - {name: data, mountPath: /var/lib/wildhearth}
      volumes:
      - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      resources:
        requests: {storage: ${volume_gib}Gi}
