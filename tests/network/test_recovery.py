"""Each remedy of docs/recovery.md, as it is typed there, and what `status` says until it works.

Usage: test_recovery.py TIDEGATE_PROGRAM [TEST]
"""
import json
import re
import shutil

from network import eventually
from operated_region import ALLOCATORS, NOTHING, SERVERS, SOUND, OperatedRegion, host_of, main


class Recovery(OperatedRegion):
    page = "recovery.md"

    def expect_full_service(self):
        self.await_health()
        self.await_traffic(SOUND)
        self.tidegate("group set later --cap 10Mbps --wait")

    def billed(self):
        return json.loads(self.tidegate("usage acme --json"))["ingress"]["bytes"]

    def go_on_without_the_newest_changes(self, with_disks):
        self.stop(*self.nodes)
        self.start(*with_disks, command=self.typed("allocator --trust-disk"))
        self.start(*SERVERS, *[node for node in ALLOCATORS if node not in with_disks])
        self.await_traffic(SOUND)
        self.expect_problem("still runs with --trust-disk")
        self.restart_in_turn(*with_disks)
        self.expect_full_service()

    def create_anew(self):
        """Returns the lost region's id."""
        eventually(lambda: self.billed() > 0)
        self.tidegate("backup region.backup")
        self.kill(*ALLOCATORS)
        self.disk("a2").rename(self.folder / "lost")
        self.wipe("a0", "a1")
        self.stop("s0", "s1")
        self.tidegate(self.typed("init") + " --id a0")
        self.start(*ALLOCATORS, "s0", "s1")
        self.tidegate("restore region.backup --discard-later-changes")
        self.await_traffic(NOTHING, ["s2"])
        self.expect_problem("of another region's history, and refused: s2")
        self.stop("s2")
        self.start("s2")
        eventually(lambda: "s2" in self.attempt(self.typed("foreign-usage list")).stdout)
        eventually(lambda: self.attempt("foreign-usage list").returncode == 0)
        return re.search(r"region (\d+)", self.expect_problem(r"region \d+"))[1]

    def test_a_backup_undoes_a_mistake(self):
        self.page = "operations.md"
        self.tidegate(self.typed("backup region.backup"))
        self.tidegate("group delete barred")
        self.tidegate("group set acme --cap blocked")
        self.await_traffic({"blocked", "free"})
        self.assertIn("barred", self.tidegate(self.typed("restore region.backup --dry-run")))
        self.tidegate(self.typed("restore region.backup --discard-later-changes --wait"))
        self.expect_full_service()

    def test_an_allocator_on_an_empty_directory_copies_the_others(self):
        self.stop("a0")
        self.wipe("a0")
        self.expect_problem("out of touch with the leader.*: a0")
        self.start("a0")
        self.await_health()
        self.restart_in_turn(*SERVERS)
        self.expect_full_service()
        exports = {self.tidegate(f"{self.typed('export')} --endpoint http://{host_of(node)}:7443")
                   for node in ALLOCATORS}
        self.assertEqual(len(exports), 1)

    def test_most_allocators_are_started_again(self):
        self.kill("a0", "a1")
        self.expect_problem("a2 does not hear: a0 a1")
        self.start("a0", "a1")
        self.expect_full_service()

    def test_allocators_wait_for_nodes_that_are_gone_for_good(self):
        self.kill(*self.nodes)
        self.wipe("a2", *SERVERS)
        self.start("a0", "a1", *SERVERS)
        self.expect_problem("waiting for a2")
        self.go_on_without_the_newest_changes(["a0", "a1"])

    def test_only_one_disk_is_left_and_it_is_behind(self):
        self.stop("a2")
        self.tidegate("group set acme --cap blocked --wait")
        self.kill("a0", "a1")
        self.wipe("a0", "a1")
        self.start("a2", command="allocator --trust-disk")
        self.expect_problem("takes a majority.*empty directory.*a0, a1")
        self.go_on_without_the_newest_changes(["a2", "a0", "a1"])

    def test_every_allocator_is_restored_from_an_image(self):
        self.stop(*ALLOCATORS)
        for node in ALLOCATORS:
            shutil.copytree(self.disk(node), self.folder / node)
        self.start(*ALLOCATORS)
        self.await_health()
        self.tidegate("group set acme --cap blocked --wait")
        self.kill(*ALLOCATORS)
        self.wipe(*ALLOCATORS)
        for node in ALLOCATORS:
            (self.folder / node).rename(self.disk(node))
        self.start(*ALLOCATORS)
        self.expect_problem("--trust-disk|docs/recovery.md")
        self.go_on_without_the_newest_changes(ALLOCATORS)

    def test_a_region_is_created_anew_and_adopts_its_old_usage(self):
        lost = self.create_anew()
        self.tidegate(self.typed("foreign-usage adopt ID").replace("ID", lost))
        eventually(lambda: self.billed() > 0)
        self.expect_full_service()

    def test_or_discards_it_and_refuses_a_disk_of_the_lost_region(self):
        lost = self.create_anew()
        self.tidegate(self.typed("foreign-usage discard 2864434398").replace("2864434398", lost))
        self.stop("a2")
        self.wipe("a2")
        (self.folder / "lost").rename(self.disk("a2"))
        self.start("a2")
        self.assertNotEqual(self.nodes["a2"].wait(30), 0)
        self.wipe("a2")
        self.start("a2")
        self.expect_full_service()


if __name__ == "__main__":
    main()
