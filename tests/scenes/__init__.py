"""Runs the tests that start real processes, each on cores of its own. `docs/testing.md` gives the rules.

| Module | Its job |
| --- | --- |
| `scene` | What a scene is, and what each of its verdicts means for the run |
| `cases`, `rust_tests`, `scripts` | The scenes |
| `probe` | Whether the machine stalled |
| `sandbox` | One try |
| `schedule` | Which scene runs when, and on which cores |
"""
