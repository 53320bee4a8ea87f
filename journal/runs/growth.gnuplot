# gnuplot growth.gnuplot
set terminal svg size 960,560 font "sans-serif,12" background "white"
set output "growth.svg"
set multiplot layout 2,3
set grid lc rgb "#dddddd"
set border 3
set tics nomirror
set key bottom right
set yrange [0:*]
set style data linespoints
set linetype 1 lc rgb "#1f5fa8" lw 2 pt 7 ps 0.7
set linetype 2 lc rgb "#c2571a" lw 2 pt 5 ps 0.7
do for [row = 0:1] {
  set xlabel row ? "queries, on 4,000 switches" : "switches, with 500 queries"
  set xrange [0:row ? 1800 : 21000]
  set xtics row ? 500 : 5000
  set title "coordinator CPU, s an epoch"
  plot "growth.dat" index row using 1:2 notitle
  set title "upstream, MB an epoch"
  plot "growth.dat" index row using 1:3 notitle
  set title "wait, ms"
  plot "growth.dat" index row using 1:4 title "median", "" index row using 1:5 title "longest"
}
unset multiplot
