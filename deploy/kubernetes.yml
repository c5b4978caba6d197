# Three edges, each on port 443 of a node of its own. docs/reference/containers.md has the steps, and says what was not run.

apiVersion: v1
kind: ConfigMap
metadata:
  name: larkwire
data:
  edge.toml: |
    listen = "0.0.0.0:8443"
    admin = "0.0.0.0:9464"
    cert = "tls/tls.crt"
    key = "tls/tls.key"
    secret_file = "secret/current"

    [pool.api]
    # A headless Service, so that the edge sees each pod and can judge it.
    backends = ["http://api.default.svc.cluster.local:8080"]
    health_path = "/health"

    [[route]]
    path = "/"
---
apiVersion: v1
kind: Service
metadata:
  name: larkwire
spec:
  clusterIP: None
  selector: { app: larkwire }
  ports:
    - { name: admin, port: 9464 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: larkwire
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: larkwire }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: larkwire
spec:
  serviceName: larkwire
  replicas: 3
  selector:
    matchLabels: { app: larkwire }
  template:
    metadata:
      labels: { app: larkwire }
    spec:
      # drain_timeout, a payment's head_timeout, and 60 s for a ledger that is down.
      terminationGracePeriodSeconds: 150
      automountServiceAccountToken: false
      # Otherwise the Service above would set variables whose names start with LARKWIRE_.
      enableServiceLinks: false
      securityContext: { runAsNonRoot: true, fsGroup: 10001, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: larkwire }
      containers:
        - name: edge
          image: registry.example.com/larkwire
          env:
            - name: LARKWIRE_LEDGER
              valueFrom:
                secretKeyRef: { name: larkwire-ledger, key: url }
          ports:
            - { name: quic, containerPort: 8443, hostPort: 443, protocol: UDP }
            - { name: https, containerPort: 8443, hostPort: 443, protocol: TCP }
            - { name: admin, containerPort: 9464 }
          # The edge takes its number of workers and its memory budgets from these limits.
          resources:
            limits: { cpu: "8", memory: 4Gi }
          startupProbe:
            httpGet: { path: /health, port: admin }
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: { path: /health, port: admin }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /ready, port: admin }
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: settings, mountPath: /etc/larkwire, readOnly: true }
            - { name: witness, mountPath: /var/lib/larkwire-witness }
            - { name: spool, mountPath: /var/tmp }
      volumes:
        - name: settings
          projected:
            sources:
              - configMap: { name: larkwire }
              - secret:
                  name: larkwire-tls
                  items:
                    - { key: tls.crt, path: tls/tls.crt }
                    - { key: tls.key, path: tls/tls.key }
              - secret:
                  name: larkwire-secret
                  items:
                    - { key: current, path: secret/current }
        - name: spool
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: { name: witness }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
