{{- define "lately.standby" -}}
{{- $all := .root.Values -}}
usesArchive: true
container:
  args:
    - standby
    - {{ required "standby.enabled needs archive.location." $all.archive.location | quote }}
    - --addr={{ include "lately.addrs" (list .root $all.node.replicas) }}
    - --metrics=:7397
    - --idle-if-promoted
  env: [{{ include "lately.token" (list $all.tokensSecret "admin.token") }}]
  ports: [{name: standby, containerPort: 7397}]
  volumeMounts: [{name: checkpoints, mountPath: /tmp}]
spec:
  volumes: [{name: checkpoints, emptyDir: {}}]
{{- end }}

{{- if .Values.standby.enabled }}
{{- if .Values.schema }}{{ fail "A standby takes its schema from the archive, so leave schema out." }}{{ end }}
{{- $labels := include "lately.labels" (list . "standby") -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-standby
  labels: {{ $labels }}
spec:
  replicas: 1
  selector:
    matchLabels: {{ $labels }}
  template: {{- include "lately.pod" (dict "root" . "component" "standby" "template" "lately.standby" "values" .Values.standby) | nindent 4 }}
{{- end }}
