# Summarizes the reports of bench.sh: one line for each load, target and step, with the median and
# range over the runs. A run with a fault shows its last step, and the errors at the other endpoints.
def round_value: if . >= 100 then round else (. * 10 | round) / 10 end;

def summarize(value):
  map(value // empty | round_value) | sort |
  if length == 0 then "-" elif .[0] == .[-1] then "\(.[0])" else "\(.[length / 2 | floor]) [\(.[0])-\(.[-1])]" end;

def get_p99(class): .latencies | (.[class] // .[class + " large"]).p99_ms;

def has_fault: .faulted_endpoints | length > 0;

def count_errors:
  if has_fault then .faulted_endpoints as $faulted | [.endpoints[] | select(.url | IN($faulted[]) | not).errors] | add else .errors end;

["load", "target", "step", "requests/s", "server us/request", "read MB/s", "write MB/s",
 "GET p99 ms", "PUT p99 ms", "LIST p99 ms", "gap ms", "in limits", "errors", "wrong"],
([.[] | . as $run | (if has_fault then .steps[-1:] else .steps end) | to_entries[] |
  .value + {step: .key} + ($run | {name, load, index, target, wrong_answers, faulted_endpoints})]
 | group_by([.load, .index, .step])[]
 | [.[0].name, .[0].target, (if .[0].target_rate == 0 then "max" else "open" end), summarize(.requests_per_second),
    summarize(.server_cpu_us_per_request | round), summarize(.read_mb_per_second | round), summarize(.write_mb_per_second | round),
    summarize(get_p99("GET")), summarize(get_p99("PUT")), summarize(get_p99("LIST")), summarize(select(has_fault).longest_gap_ms),
    "\(map(select(.within_limits)) | length)/\(length)", summarize(count_errors), summarize(.wrong_answers)])
| join("|")
