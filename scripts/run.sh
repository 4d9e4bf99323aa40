scripts/xp.sh 'max:warm max:on max:seal=1 max:nocache=1+norecent=1 max:lkb=1024+linger=20+space=15 max:on max:seal=1 max:fwd=99999+mb=999' 2 --objects 100000 --mix 0:1:0
