"""Reply time against the offered rate, as an SVG."""

import math
import re

POINT = re.compile(r"^(tidemark|redis|echo)\b.* at ([\d.]+)M: .*reply_us (\d+)/(\d+)/", re.MULTILINE)
SERIES = {
    "tidemark": ("Tidemark", "#0b6bcb"),
    "redis": ("Redis Cluster", "#c62828"),
    "echo": ("Bare echo", "#6b7280"),
}
WIDTH, HEIGHT = 760, 420
LEFT, RIGHT, TOP, BOTTOM = 70, 740, 50, 370
# The axis of time spans these powers of ten of a microsecond. Slower points sit at its top.
DECADES = {1: "10 µs", 2: "100 µs", 3: "1 ms", 4: "10 ms", 5: "≥ 100 ms"}


def text(x, y, words, anchor="middle", colour="#111"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def y_of(micros):
    low, high = min(DECADES), max(DECADES)
    share = (min(max(math.log10(micros), low), high) - low) / (high - low)
    return BOTTOM - share * (BOTTOM - TOP)


def curve(points, colour, is_dashed):
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    style = 'stroke-dasharray="4 4"' if is_dashed else 'stroke-width="2"'
    yield f'<polyline points="{path}" fill="none" stroke="{colour}" {style}/>'
    if not is_dashed:
        yield from (f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3" fill="{colour}"/>' for x, y in points)


def draw(printed):
    points = sorted((name, float(rate), int(p50), int(p99)) for name, rate, p50, p99 in POINT.findall(printed))
    most = math.ceil(max(point[1] for point in points))

    def x_of(millions):
        return LEFT + millions / most * (RIGHT - LEFT)

    shapes = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for decade, label in DECADES.items():
        y, colour = y_of(10**decade), "#111" if label == "1 ms" else "#ddd"
        shapes += [f'<path d="M{LEFT} {y:.0f}H{RIGHT}" stroke="{colour}"/>', text(LEFT - 8, y + 4, label, "end")]
    shapes += [text(x_of(rate), BOTTOM + 18, rate) for rate in range(most + 1)]
    shapes += [text((LEFT + RIGHT) / 2, HEIGHT - 10, "Millions of operations offered a second")]
    shapes += [text(LEFT, 28, "Reply time: p99 solid, p50 dashed", "start")]
    for index, (name, (label, colour)) in enumerate(SERIES.items()):
        own = [point for point in points if point[0] == name]
        if own:
            shapes += [text(RIGHT - 220 + 110 * index, 28, label, "end", colour)]
            shapes += curve([(x_of(rate), y_of(p50)) for _, rate, p50, _ in own], colour, True)
            shapes += curve([(x_of(rate), y_of(p99)) for _, rate, _, p99 in own], colour, False)
    frame = f'xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"'
    return "\n".join([f'<svg {frame} font-family="sans-serif" font-size="13">', *shapes, "</svg>"])
