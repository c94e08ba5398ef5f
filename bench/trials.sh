#!/bin/bash
t=bench/trial.sh
$t fire 0-7 TG_DRAFT=100 & $t fire 8-15 TG_DRAFT=2 & $t fire 16-23 TG_LOOK=120 & wait
$t fire 8-15 TG_DRAFT=100 & $t fire 16-23 TG_SAMPLE=15 & $t fire 0-7 TG_LOOK=200 & wait
for k in TG_DRAFT=100 TG_DRAFT=2 TG_EARLY=320 TG_EARLY=160 TG_LOOK=120; do $t light 0-31 $k; done
for k in TG_DRAFT=100 TG_DRAFT=2 TG_EARLY=240; do $t storm 0-31 $k; done
grep -m1 'cpu family' /proc/cpuinfo; grep -c avx512f /proc/cpuinfo
