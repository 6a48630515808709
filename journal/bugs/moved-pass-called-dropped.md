# A pass that has moved is called dropped

Still open. A model found it while testing the fixes, too late for a fix to be tested. Its script is expected to fail.

A pass counts as kept only if a new one overlaps it. One that has moved by more than its length is listed as dropped, so a script's load exits with 1 unless it has `--yes`.
