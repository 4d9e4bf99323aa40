scripts/xp.sh '24000:warm 24000:fwd=0 24000:on 24000:linger=20 24000:imm=4 12000:fwd=0 12000:on 12000:linger=20 max:warm max:fwd=0 max:on max:linger=20' 2.5 --objects 100000
