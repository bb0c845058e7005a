//! A picture of a run, drawn from its history alone: throughput, commit lag, losses and faults.

use std::fmt::{self, Write};

use tidemark_dpr::Time;

use crate::history::{Ask, History, Outcome, SessionKind};

const BUCKET_NS: u64 = 200_000_000;
const PIXELS_PER_SECOND: f64 = 20.0;
const MARGIN: f64 = 70.0;
const PANEL_HEIGHT: f64 = 120.0;
const PANEL_PITCH: f64 = 155.0;
/// Room below the panels for the faults' names.
const LABEL_HEIGHT: f64 = 330.0;

#[derive(Clone, Copy, Default)]
struct Bucket {
    native: u64,
    gateway: u64,
    /// The longest wait for a commit that ended here.
    commit_lag_ms: u64,
    lost: u64,
}

fn buckets(history: &History) -> Vec<Bucket> {
    let mut buckets = Vec::new();
    for log in &history.sessions {
        let mut told = None;
        for event in &log.events {
            let index = (event.replied.0 / BUCKET_NS) as usize;
            buckets.resize(buckets.len().max(index + 1), Bucket::default());
            let bucket = &mut buckets[index];
            match (event.ask, &event.outcome) {
                (Ask::Stray(_), _) => {}
                (_, Outcome::Value(_)) if log.kind == SessionKind::Native => bucket.native += 1,
                (_, Outcome::Value(_)) => bucket.gateway += 1,
                (_, Outcome::Progress { issued: None, .. }) => {
                    let lag_ms = (event.replied - event.sent).as_millis() as u64;
                    bucket.commit_lag_ms = bucket.commit_lag_ms.max(lag_ms);
                }
                (_, &Outcome::Rollback(loss)) if told.replace(loss) != Some(loss) => {
                    bucket.lost += loss.issued.saturating_sub(loss.kept);
                }
                _ => {}
            }
        }
    }
    buckets
}

fn x_of(time: Time) -> f64 {
    MARGIN + time.0 as f64 / 1e9 * PIXELS_PER_SECOND
}

pub fn draw(history: &History) -> String {
    let mut svg = String::new();
    write_svg(&mut svg, history).expect("a string takes any write");
    svg
}

fn write_svg(svg: &mut String, history: &History) -> fmt::Result {
    let buckets = buckets(history);
    let end = Time(buckets.len() as u64 * BUCKET_NS);
    let (width, floor) = (x_of(end).max(500.0) + 20.0, 3.0 * PANEL_PITCH);
    writeln!(
        svg,
        r#"<svg xmlns="http://www.w3.org/2000/svg" width="{width:.0}" height="{}" font-family="sans-serif" font-size="11">
<rect width="100%" height="100%" fill="white"/>"#,
        floor + LABEL_HEIGHT
    )?;
    for fault in &history.faults {
        let (x, what) = (x_of(fault.began), fault.what.replace('&', "&amp;").replace('<', "&lt;"));
        let width = (x_of(fault.ended.min(end)) - x).max(1.0);
        let colour = if fault.may_roll_back { "#c0392b" } else { "#7f8c8d" };
        writeln!(
            svg,
            r#"<rect x="{x:.1}" y="30" width="{width:.1}" height="{}" fill="{colour}" opacity="0.18"/>
<text transform="translate({x:.1},{}) rotate(90)" fill="{colour}">{what}</text>"#,
            floor - 30.0,
            floor + 20.0
        )?;
    }
    for second in (0..=end.0 / 1_000_000_000).step_by(5) {
        let x = x_of(Time(second * 1_000_000_000));
        writeln!(
            svg,
            r#"<text x="{x}" y="{}" text-anchor="middle">{second} s</text>"#,
            floor + 13.0
        )?;
    }
    let series = |pick: fn(&Bucket) -> u64| buckets.iter().map(pick).collect::<Vec<_>>();
    let native = series(|bucket| bucket.native * (1_000_000_000 / BUCKET_NS));
    let gateway = series(|bucket| bucket.gateway * (1_000_000_000 / BUCKET_NS));
    let title = "Operations answered a second: native (blue) and through gateways (green)";
    write_panel(svg, 0, title, &[("#2471a3", native), ("#1e8449", gateway)])?;
    let lag = series(|bucket| bucket.commit_lag_ms);
    write_panel(svg, 1, "Longest wait for a commit, ms", &[("#7d3c98", lag)])?;
    let lost = series(|bucket| bucket.lost);
    write_panel(svg, 2, "Operations that sessions were told they lost", &[("#c0392b", lost)])?;
    svg.write_str("</svg>\n")
}

fn write_panel(svg: &mut String, row: u8, title: &str, lines: &[(&str, Vec<u64>)]) -> fmt::Result {
    let base = f64::from(row + 1) * PANEL_PITCH;
    let (top, left) = (base - PANEL_HEIGHT, MARGIN - 6.0);
    let most = lines.iter().flat_map(|(_, values)| values).fold(1, |most, &value| value.max(most));
    writeln!(
        svg,
        r#"<text x="{MARGIN}" y="{}" font-weight="bold">{title}</text>
<text x="{left}" y="{}" text-anchor="end">{most}</text><text x="{left}" y="{base}" text-anchor="end">0</text>
<line x1="{MARGIN}" x2="100%" y1="{base}" y2="{base}" stroke="silver"/>"#,
        top - 10.0,
        top + 8.0
    )?;
    for (colour, values) in lines {
        write!(svg, r#"<polyline fill="none" stroke="{colour}" points=""#)?;
        for (index, &value) in (0..).zip(values) {
            let y = base - PANEL_HEIGHT * value as f64 / most as f64;
            write!(svg, "{:.1},{y:.1} ", x_of(Time(index * BUCKET_NS)))?;
        }
        svg.write_str("\"/>\n")?;
    }
    Ok(())
}
