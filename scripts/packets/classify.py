import sys,struct,collections
f=open(sys.argv[1],'rb').read(); rate=float(sys.argv[2]); o=24
C=collections.Counter(); st={}; t0=None
while o+16<=len(f):
    s,u,cl,l=struct.unpack_from('<IIII',f,o); p=f[o+16:o+16+cl]; o+=16+cl; t=s+u/1e6
    if len(p)<54: continue
    t0=t0 or t
    tot=struct.unpack_from('>H',p,16)[0]; sp,dp=struct.unpack_from('>HH',p,34); n=tot-20-(p[46]>>4)*4; tos=p[15]>>2
    lo=min(sp,dp)
    k='s3' if lo<11300 else 'rpc' if lo<11600 else 'admin'
    if k=='s3': k+='-server' if sp==lo else '-client'
    if k=='rpc': k+={18:'-shared',10:'-large',12:'-bg'}.get(tos,'-other')
    pend=st.pop((dp,sp),None)
    if p[47]&7: C[k,'syn/fin']+=1
    elif n>0:
        C[k,'data']+=1; st.setdefault((sp,dp),[]).append((t,n))
    elif not pend: C[k,'ack: nothing pending']+=1
    elif t-pend[0][0]>.038: C[k,'ack: timer']+=1
    else: C[k,'ack: early, %s segments, %s'%(min(len(pend),3),'<536B' if sum(x[1] for x in pend)<=536 else 'large')]+=1
N=(t-t0)*rate
for k in sorted(C):
    if C[k]/N>=.005: print('%-12s %-36s %.3f'%(*k,C[k]/N))
print('server packets/request %.2f'%(sum(v*(2 if k[0][0]=='r' else 1) for k,v in C.items() if k[0]!='admin')/N))
