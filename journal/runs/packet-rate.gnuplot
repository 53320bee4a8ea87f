# In this directory: gnuplot packet-rate.gnuplot
set terminal svg size 720,420 font "sans-serif,13" background "white"
set output "packet-rate.svg"
set title "The packet path on one core (median and range of three runs)"
set xlabel "queries installed"
set ylabel "million records a second"
set logscale xy
set xrange [0.7:3000]
set yrange [0.8:55]
set xtics (1, 50, 500, "2,000" 2000) nomirror
set ytics (1, 2, 5, 10, 20, 50) nomirror
set border 3
set grid linecolor "#dddddd" dashtype solid
set key bottom left Left reverse
set label "target" at 500,12 point pointtype 2 linecolor "#c0392b" offset 1,-0.3 front
plot "packet-rate.dat" using 1:5:6:7 with yerrorlines linewidth 2 pointtype 7 pointsize 0.6 linecolor "#1f6fb2" title "949d0b0", \
     "" using 1:2:3:4 with yerrorlines linewidth 2 pointtype 5 pointsize 0.5 linecolor "#888888" title "bc1538f"
