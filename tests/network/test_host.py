"""The excuse of a starved machine is given only on evidence, and only to floors."""
import subprocess
import sys
import time
import unittest
from unittest import mock

import host
from network import enter_own_namespaces


def steady(stolen, others):
    """Two seconds on two cores, with those parts of each second lost."""
    start = time.monotonic() - 2
    return [host.Sample(start + step / 4, [0, stolen * step / 4], others * step / 4) for step in range(9)]


def outcome(samples, body):
    class Case(unittest.TestCase):
        runTest = body
    with mock.patch.object(host, "samples", samples), mock.patch("builtins.print"):
        result = Case().run(unittest.TestResult())
    return "failed" if result.failures else "skipped" if result.skipped else "passed"


def miss_a_floor(test):
    with host.floor(test):
        test.assertGreater(80, 90)


class Host(unittest.TestCase):
    def test_a_missed_floor_fails_on_a_machine_that_is_only_a_little_busy(self):
        self.assertEqual(outcome(steady(stolen=0.09, others=0.9), miss_a_floor), "failed")

    def test_a_missed_floor_is_invalid_if_the_hypervisor_or_other_programs_took_the_cores(self):
        self.assertEqual(outcome(steady(stolen=0.2, others=0), miss_a_floor), "skipped")
        self.assertEqual(outcome(steady(stolen=0, others=1.2), miss_a_floor), "skipped")

    def test_starvation_long_before_a_missed_floor_is_no_excuse(self):
        old = [sample._replace(at=sample.at - 60) for sample in steady(stolen=0.5, others=0)]
        self.assertEqual(outcome(old, miss_a_floor), "failed")

    def test_a_cap_that_is_exceeded_after_an_invalid_floor_still_fails(self):
        def miss_both(test):
            miss_a_floor(test)
            test.assertLessEqual(150, 101)
        self.assertEqual(outcome(steady(stolen=0.5, others=0), miss_both), "failed")

    def test_the_suites_own_load_is_not_taken_for_other_programs(self):
        before = host.own_time()
        subprocess.run([sys.executable, "-c", "import time\nwhile time.process_time() < 0.5: pass"])
        self.assertGreater(host.own_time() - before, 0.45)


if __name__ == "__main__":
    enter_own_namespaces()
    sys.argv.pop(1)
    unittest.main()
