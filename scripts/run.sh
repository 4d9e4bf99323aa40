scripts/xp.sh '24000:warm 24000:fwd=0 24000:on 24000:linger=20 24000:imm=4 12000:fwd=0 12000:on max:warm max:fwd=0 max:on max:mb=24' 2.3 --objects 100000
