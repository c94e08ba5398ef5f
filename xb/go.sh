X=$PWD/../candidate/xb; T=$PWD/../candidate/build/bin/tickgrid; mkdir -p /tmp/saving
c() { L=$1 taskset -c 0-7 python3 $X/cost.py $T $X/light30.toml 3x2 100 3 40 100; }
if [ -d build ]; then
 echo >> /tmp/count; [ $(wc -l < /tmp/count) = 2 ] && head -c 6G /dev/zero > /tmp/dirty
 /usr/bin/python3 xb/snap.py; rm -f /tmp/dirty; sync
else
 grep -m1 -A1 "cpu family" /proc/cpuinfo; grep -o -w -E "vaes|avx512f|gfni" /proc/cpuinfo | sort -u
 L=never taskset -c 8-15 python3 $X/cost.py $T $X/light30.toml 3x2 100 0 40 100 &
 NO_A=1 NO_B=1 NO_C=1 c none; NO_B=1 NO_C=1 c A; NO_A=1 NO_C=1 c B; NO_A=1 NO_B=1 c C; c ABC; wait
fi
