//! `tidemark top`: a live view of the shards, with whichever is holding commits back on top.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use ratatui::Frame;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Paragraph, Row, Table, Wrap};
use tidemark_node::admin::Report;
use tidemark_node::admin::holdup::{Finding, Holdup, findings, verdict};
use tidemark_proto::ShardStatus;

use crate::status::headline;
use crate::target::Target;

const REFRESH: Duration = Duration::from_secs(1);
const MAX_SHOWN_PROBLEMS: usize = 4;
const COLUMNS: [(&str, u16); 9] = [
    ("SHARD", 5),
    ("NODE", 4),
    ("OPS/S", 8),
    ("OPEN", 9),
    ("PERSISTED", 9),
    ("COMMITTED", 9),
    ("AT RISK", 10),
    ("MEMORY", 10),
    ("COPIES", 6),
];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

/// The latest report, and the one before it for rates.
struct Screen {
    now: Report,
    then: Report,
    apart: Duration,
    scroll: usize,
}

/// Without a terminal, it prints its summary once.
pub fn run(args: Args) -> anyhow::Result<()> {
    let (now, then) = (args.target.report()?, Report::new(Vec::new(), Err(String::new())));
    let mut screen = Screen { now, then, apart: REFRESH, scroll: 0 };
    let mut asked = Instant::now();
    if !std::io::stdout().is_terminal() {
        std::thread::sleep(REFRESH);
        screen.advance(args.target.report()?, &mut asked);
        screen.summary().iter().for_each(|line| println!("{line}"));
        return Ok(());
    }
    ratatui::run(|terminal| {
        loop {
            terminal.draw(|frame| screen.draw(frame))?;
            if !event::poll(REFRESH.saturating_sub(asked.elapsed()))? {
                screen.advance(args.target.report()?, &mut asked);
            } else if let Event::Key(key) = event::read()? {
                match key.code {
                    KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                    KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
                    KeyCode::Down => screen.scroll_by(1),
                    KeyCode::Up => screen.scroll_by(-1),
                    KeyCode::PageDown => screen.scroll_by(20),
                    KeyCode::PageUp => screen.scroll_by(-20),
                    _ => {}
                }
            }
        }
    })
}

impl Screen {
    fn advance(&mut self, report: Report, asked: &mut Instant) {
        self.then = std::mem::replace(&mut self.now, report);
        self.apart = std::mem::replace(asked, Instant::now()).elapsed();
    }

    fn scroll_by(&mut self, rows: isize) {
        let last = self.now.shards().len().saturating_sub(1);
        self.scroll = self.scroll.saturating_add_signed(rows).min(last);
    }

    fn rate(&self, shard: &ShardStatus) -> u64 {
        let then = self.then.shards().get(shard.shard.index()).and_then(|s| s.state.as_ref());
        let states = shard.state.as_ref().zip(then);
        let operations =
            states.map_or(0, |(now, then)| now.operations.saturating_sub(then.operations));
        (operations as f64 / self.apart.as_secs_f64()) as u64
    }

    fn summary(&self) -> Vec<Line<'static>> {
        let rate: u64 = self.now.shards().iter().map(|shard| self.rate(shard)).sum();
        let headline = format!("{}, {rate} operations/s", headline(&self.now));
        let mut lines: Vec<Line> = headline.lines().map(|line| line.to_owned().into()).collect();
        if let Some(status) = &self.now.status {
            lines.push(verdict(status, self.then.status.as_ref()).bold().into());
        }
        let problems = self.now.problems.iter().take(MAX_SHOWN_PROBLEMS);
        lines.extend(problems.map(|problem| Line::from(format!("! {problem}").red())));
        lines
    }

    fn draw(&self, frame: &mut Frame) {
        let (summary, width) = (self.summary(), usize::from(frame.area().width).max(1));
        let height: usize = summary.iter().map(|line| line.width().div_ceil(width)).sum();
        let [top, middle, bottom] =
            Layout::vertical([(height as u16 + 1).into(), Constraint::Fill(1), 1.into()])
                .areas(frame.area());
        frame.render_widget(Paragraph::new(summary).wrap(Wrap { trim: false }), top);
        let findings = self.now.status.iter().flat_map(findings).skip(self.scroll);
        let rows = findings.take(middle.height.into()).map(|finding| self.row(finding));
        let widths = COLUMNS.iter().map(|&(_, width)| width.into()).chain([Constraint::Fill(1)]);
        let header = Row::new(COLUMNS.iter().map(|&(name, _)| name).chain(["WHY"])).reversed();
        frame.render_widget(Table::new(rows, widths).header(header), middle);
        frame.render_widget("q quits, arrows scroll".dim(), bottom);
    }

    fn row(&self, Finding { shard, holdup, why }: Finding) -> Row<'static> {
        let state = shard.state.as_ref();
        let holders = state.map_or(0, |state| state.holders.len());
        let color = match holdup {
            Holdup::SilentWorker | Holdup::Disk => Color::Red,
            Holdup::OutOfService => Color::Yellow,
            Holdup::Waiting | Holdup::None => Color::Reset,
        };
        Row::new([
            shard.shard.to_string(),
            shard.placement.owner.to_string(),
            self.rate(shard).to_string(),
            shard.version.to_string(),
            shard.persisted.to_string(),
            shard.committed.to_string(),
            ByteSize(state.map_or(0, |state| state.uncommitted_bytes)).to_string(),
            ByteSize(state.map_or(0, |state| state.memory_bytes)).to_string(),
            format!("{holders}/{}", shard.placement.copies.len()),
            why,
        ])
        .fg(color)
    }
}
