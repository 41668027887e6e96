# The largest regions could be saved but not loaded

## How it showed

With 25 million IPv6 members, a backup taken during an import was 833 MB and an export 988 MB, against a limit of 768 MiB on loading. With prefixes, the export passed the 1 GiB of bodies in progress, and could never be taken.

## Cause

The limits of the API were not derived from those of a region.

## Fix

A bulk body may be 1.5 GiB, and bodies in progress 2 GiB. The longest export is 1.2 GB, and the longest backup, which holds the groups twice during an import, 1.4 GB.
Leaving the stage out of backups would not have helped the exports, nor the backups that exist.

## Tests

`BulkLimits.*` measures the longest form of each thing that a region holds, and multiplies by the region's limits.

## Cost

Callers with a token can make a replica hold 2 GiB of bodies, where it was 1.

## Review

With 25 million IPv6 members on real processes, a backup of 830 MB from the middle of an import was restored and applied. Exports of 988 MB and 1,088 MB were taken, and their dry runs found every group unchanged.
