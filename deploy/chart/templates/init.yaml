{{- define "lately.init" -}}
{{- $all := .root.Values -}}
container:
  args:
    - init
    - --addr={{ include "lately.addrs" (list .root $all.node.replicas) }}
    - --schema=/etc/lately/schema/schema.yaml
    - --shards={{ int $all.shards }}
    - --timeout=10m
  env: [{{ include "lately.token" (list $all.tokensSecret "admin.token") }}]
  envFrom: [{configMapRef: {name: {{ .rolledBack }}, optional: true}}]
  volumeMounts: [{name: schema, mountPath: /etc/lately/schema, readOnly: true}]
spec:
  restartPolicy: Never
  volumes: [{name: schema, configMap: {name: {{ .root.Release.Name }}-first-schema}}]
{{- end }}

{{- /*
Only "helm install" may create a cluster: once every volume is lost, this Job would create an empty one whose answers look complete.
The Job is no hook, since "helm install --wait" runs those only once the nodes are ready. So a rollback to the first revision runs it
again, and must find that it may create nothing:

- Its schema comes from a hook that only an install runs. Every upgrade adopts that ConfigMap and empties it, with or without hooks.
- A rollback with no upgrade before it creates a second ConfigMap. Its name is random, so that a later install doesn't find it.
- "helm template" and Argo CD render every change as an install. They can look nothing up, and get no Job.
*/}}
{{- $labels := include "lately.labels" (list . "init") }}
{{- if not .Release.IsInstall }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-first-schema
  labels: {{ $labels }}
  annotations: {helm.sh/resource-policy: keep}
data:
  schema.yaml: ""
{{- /* The sixth release's chart left its schema here. Helm can't adopt that ConfigMap, so only a hook can empty it. */}}
{{- if lookup "v1" "ConfigMap" .Release.Namespace (print .Release.Name "-init") | dig "data" "schema.yaml" "" }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-init
  labels: {{ $labels }}
  annotations: {helm.sh/hook: pre-upgrade}
data:
  schema.yaml: ""
{{- end }}
{{- else if and .Values.schema (lookup "v1" "ConfigMap" .Release.Namespace "") }}
{{- $rolledBack := print .Release.Name "-rolled-back-" (randAlphaNum 5 | lower) }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-first-schema
  labels: {{ merge (fromJson $labels) (dict "app.kubernetes.io/managed-by" .Release.Service) | toJson }}
  annotations:
    helm.sh/hook: pre-install
    meta.helm.sh/release-name: {{ quote .Release.Name }}
    meta.helm.sh/release-namespace: {{ quote .Release.Namespace }}
data:
  schema.yaml: {{ quote .Values.schema }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $rolledBack }}
  labels: {{ $labels }}
  annotations: {helm.sh/hook: pre-rollback}
data:
  LATELY_NO_NEW_CLUSTER: "true"
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{ $labels }}
  # Flux would otherwise run the Job again once someone has deleted it.
  annotations: {helm.toolkit.fluxcd.io/driftDetection: disabled}
spec:
  template: {{- include "lately.pod" (dict "root" . "component" "init" "template" "lately.init" "values" .Values.jobs "rolledBack" $rolledBack) | nindent 4 }}
{{- end }}
