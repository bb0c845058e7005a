//! A small SVG: a row of panels for each pattern, a column for each measure, logarithmic axes.

use std::fmt::Write;

use crate::{Measures, PATTERNS, Row, SIZES};

const COLOURS: [(&str, &str); 3] =
    [("graph search", "#d55e00"), ("minimum", "#0072b2"), ("fixpoint", "#009e73")];
const PANEL: (f64, f64) = (170.0, 120.0);
const PITCH: (f64, f64) = (245.0, 180.0);

pub fn svg(rows: &[Row]) -> String {
    let mut svg = String::from(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1000 590' font-family='sans-serif' \
         font-size='12'>\n<rect width='1000' height='590' fill='white'/>\n",
    );
    for (index, (name, colour)) in COLOURS.iter().enumerate() {
        let x = 330 + 130 * index;
        writeln!(svg, "<text x='{x}' y='22' fill='{colour}' font-size='14'>━ {name}</text>")
            .unwrap();
    }
    for (line, pattern) in PATTERNS.iter().enumerate() {
        for (column, title) in Measures::TITLES.iter().enumerate() {
            let (x, y) = (65.0 + PITCH.0 * column as f64, 62.0 + PITCH.1 * line as f64);
            writeln!(svg, "<g transform='translate({x} {y})'>").unwrap();
            writeln!(svg, "<text y='-12' font-weight='bold'>{pattern:?}: {title}</text>").unwrap();
            let rows: Vec<_> = rows.iter().filter(|row| row.pattern == *pattern).collect();
            panel(&mut svg, &rows, column);
            svg.push_str("</g>\n");
        }
    }
    svg + "<text x='500' y='580' text-anchor='middle'>shards</text>\n</svg>\n"
}

fn panel(svg: &mut String, rows: &[&Row], column: usize) {
    let power = |row: &&Row| row.measures.values()[column].log10();
    let low = rows.iter().map(power).fold(f64::MAX, f64::min).floor();
    let high = rows.iter().map(power).fold(low + 1.0, f64::max).ceil();
    let y = |power: f64| PANEL.1 * (high - power) / (high - low);
    let x = |shards| PANEL.0 / 2.0 * SIZES.iter().position(|&n| n == shards).unwrap() as f64;
    for tick in low as i32..=high as i32 {
        let (at, label, width) =
            (y(tick.into()), format!("1e{tick}").parse::<f64>().unwrap(), PANEL.0);
        writeln!(svg, "<path d='M0 {at:.1}h{width}' stroke='#ddd'/>").unwrap();
        writeln!(svg, "<text x='-6' y='{:.1}' text-anchor='end'>{label}</text>", at + 4.0).unwrap();
    }
    for shards in SIZES {
        let (x, y) = (x(shards), PANEL.1 + 17.0);
        writeln!(svg, "<text x='{x}' y='{y}' text-anchor='middle'>{shards}</text>").unwrap();
    }
    for (name, colour) in COLOURS {
        let own = rows.iter().filter(|row| row.finder == name);
        let points: String = own.map(|r| format!("{},{:.1} ", x(r.shards), y(power(r)))).collect();
        let style = "fill='none' stroke-width='2' opacity='0.8'";
        writeln!(svg, "<polyline points='{points}' stroke='{colour}' {style}/>").unwrap();
    }
}
