"""Promise: a stop leaves a stock client nothing to repeat (P167).

Trigger: B151's, but the stop begins 4 s after the pipeline was sent. The control is B151's.
"""

import runpy
import sys
from pathlib import Path

scene = Path(__file__).with_name("B151_a_clean_stop_cuts_a_slow_pipeline_that_then_runs_twice.py")
sys.argv.append("--late")
runpy.run_path(str(scene))
