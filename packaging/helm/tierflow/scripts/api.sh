# Sourced by the other scripts. Their volume also holds the service account's token and the API's CA.

# Usage: call_api METHOD PATH [CURL_OPTION...]. Prints the response, and fails on an HTTP error.
call_api() {
  local method=$1 path=$2 host=$KUBERNETES_SERVICE_HOST
  shift 2
  [[ $host != *:* ]] || host="[$host]"
  # The header comes from standard input, so that no process listing shows the token.
  curl --silent --show-error --fail-with-body --max-time 30 --noproxy '*' --cacert /scripts/ca.crt \
    --header @- --header 'Content-Type: application/json' --request "$method" "$@" \
    "https://$host:$KUBERNETES_SERVICE_PORT$path" <<<"Authorization: Bearer $(</scripts/token)"
}
