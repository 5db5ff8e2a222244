{{- define "lately.node" -}}
{{- $labels := include "lately.labels" (list .root .component) -}}
usesArchive: true
container:
  args:
    - node
    - --name=$(POD)
    - --listen=:7400
    # A new pod's IP address reaches clients with the map. Its name would lead to the old pod until DNS caches expire.
    - --advertise=$(POD_IP)
    - --join={{ include "lately.seeds" .root }}
    - --machine=$(MACHINE)
    - --zone=$(ZONE)
    - --data=/var/lib/lately/data
    - --mark-dir=/run/lately
    - --certs=/etc/lately/certs
    - --safe-stop-wait={{ int .values.safeStopWaitSeconds }}s
    - --idle-if-removed
    {{- if .root.Values.archive.location }}
    - {{ print "--archive=" .root.Values.archive.location | quote }}
    - --archive-retention={{ .root.Values.archive.retention }}
    {{- end }}
    {{- range .values.args }}
    - {{ quote . }}
    {{- end }}
  env:
    - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
    - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
    - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
    - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
  ports: [{name: node, containerPort: 7400}]
  # There is no liveness probe: peers route around a stalled node, and killing one that loads its disk only delays it.
  readinessProbe:
    httpGet: {path: /readyz, port: 7400, scheme: HTTPS}
    periodSeconds: 2
    timeoutSeconds: 2
  volumeMounts:
    - {name: data, mountPath: /var/lib/lately}
    - {name: mark, mountPath: /run/lately}
    - {name: certs, mountPath: /etc/lately/certs, readOnly: true}
spec:
  terminationGracePeriodSeconds: {{ add .values.safeStopWaitSeconds 60 }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }} }}
  topologySpreadConstraints:
    - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {{ $labels }} }}
  volumes:
    # The disk mark outlives a crash of the container here. On a persistent volume, a restored snapshot would bring back
    # its own mark, and the node would trust an old disk.
    {{- with .values.markHostPath }}
    - {name: mark, hostPath: {path: {{ quote . }}, type: Directory}}
    {{- else }}
    - {name: mark, emptyDir: {medium: Memory}}
    {{- end }}
    - name: certs
      projected:
        sources:
          - secret: {name: {{ quote .root.Values.tlsSecret }} }
          - secret: {name: {{ quote .root.Values.tokensSecret }}, items: [{key: first-tokens.json, path: first-tokens.json}]}
{{- end }}

{{- if lt (int .Values.node.replicas) 3 }}{{ fail "node.replicas must be at least 3." }}{{ end }}
{{- $labels := include "lately.labels" (list . "node") -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  replicas: {{ int .Values.node.replicas }}
  serviceName: {{ .Release.Name }}-nodes
  # No node is ready without its peers, so starting them in order would never get past the first.
  podManagementPolicy: Parallel
  minReadySeconds: {{ int .Values.node.minReadySeconds }}
  selector:
    matchLabels: {{ $labels }}
  template: {{- include "lately.pod" (dict "root" . "component" "node" "template" "lately.node" "values" .Values.node) | nindent 4 }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.node.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.node.storage }} }
---
# Gives each node its name in DNS. Nodes must reach each other before they are ready, and while they stop.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{name: node, port: 7400}]
---
# The address that clients are given.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports: [{name: node, port: 7400}]
---
{{ include "lately.disruptionBudget" (list . "node") }}
