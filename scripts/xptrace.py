"""xptrace.py CLUSTER_JSON OUTPUT_PREFIX COUNT: traces the COUNT nodes that answer the most lookups."""
import base64, hashlib, hmac, json, re, sys, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
cluster = json.load(open(sys.argv[1]))
password = hmac.new(open(sys.argv[1].replace("cluster.json", "token"), "rb").read().strip(), b"tyto admin password", hashlib.sha256).hexdigest()[:32]
def get(node, path):
    headers = {"Authorization": "Basic " + base64.b64encode(f"admin:{password}".encode()).decode()}
    return urllib.request.urlopen(urllib.request.Request(node["admin_endpoint"] + path, headers=headers)).read()
def count(node):
    return float(re.search(rb"\ntyto_coherence_requests_total (\S+)", get(node, "/metrics"))[1])
nodes = cluster["nodes"]
before = [count(n) for n in nodes]; time.sleep(.5)
ranking = sorted(range(len(nodes)), key=lambda i: before[i] - count(nodes[i]))
def save(rank):
    open(f"{sys.argv[2]}{rank}", "wb").write(get(nodes[ranking[rank]], "/debug/pprof/trace?seconds=4"))
list(ThreadPoolExecutor().map(save, range(int(sys.argv[3]))))
