import sys, collections, re
roots, leaves, incl = collections.Counter(), collections.Counter(), collections.Counter()
def short(s): return re.sub(r'\[.*\]', '', s).split('/')[-1].replace('(*','').replace(')','').replace('.abi0','').replace('runtime.','rt.')
total = 0; stacks = collections.Counter()
for block in sys.stdin.read().split('\n\n'):
    stack = tuple(l.strip().split(' ',1)[-1] for l in block.strip().split('\n') if l.strip())
    if stack: stacks[stack] += 1
for stack, n in stacks.items():
    stack = [short(s) for s in stack]; total += n
    leaves[stack[0]] += n
    for s in set(stack): incl[s] += n
    user = [s for s in stack if not re.search(r'goexit|gowrap|^rt.m(start|call)|unknown|WaitGroup|pprof|^rt.clone', s)]
    roots[user[-1] if user else '?'] += n
def line(c, n): return ' '.join(f'{k}={100*v/total:.1f}' for k, v in c.most_common(n))
if sys.argv[1:2] == ['full']:
    for c, n in ((roots, 20), (leaves, 50), (incl, int(sys.argv[2]))): print(line(c, n)); print()
elif sys.argv[1:2] == ['callers']:
    c = collections.Counter()
    for stack, n in stacks.items():
        stack = [short(s) for s in stack]
        if sys.argv[2] in stack:
            user = [s for s in stack[stack.index(sys.argv[2])+1:] if '.' in s and not re.match(r'rt\.|syscall|poll|os\.|unix|linux|bytes\.|slices', s) and not re.search(r'\.(isra|constprop|part)', s)]
            c['<'.join(user[:2])] += n
    print(line(c, int(sys.argv[3])))
else:
    groups = dict(http='httpserver.connection.serve', get='s3.call.getObject', put='s3.call.putObject', sched='rt.schedule', sysmon='rt.sysmon', gc='rt.gcBgMarkWorker', malloc='rt.mallocgc', sys='do_syscall_64', tcpsend='tcp_sendmsg', tcprecv='tcp_recvmsg', switch='__schedule', wake='try_to_wake_up', futex='do_futex', epoll='do_epoll_wait', fault='asm_exc_page_fault', shmem='shmem_file_write_iter', fsync='vfs_fsync_range', ext4w='ext4_file_write_iter', stack='rt.newstack', compact='v2.DB.compact', pebbleget='v2.DB.getInternal')
    print(f'n={total}', ' '.join(f'{k}={100*incl[v]/total:.1f}' for k, v in groups.items() if incl[v] > total/400))
    print('roots', line(roots, 7)); print('leaves', line(leaves, 6))
