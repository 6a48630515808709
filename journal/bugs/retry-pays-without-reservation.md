# A retry of refused rows can pay after its reservations were given up

Still open. A model found it in the last minutes of testing the fixes to sheets, too late for a fix to be tested. Its script is expected to fail.

A command has rows refused, and is still running. The same run is started with `--retry-refused`, finds the reservations held by its own run, and is held up. The first command ends and gives them up.
Another run then pays the rows, and so does the retry.

`release` cancels a row's next key unless the row has just been refused. A retry uses the key after the refused one, so nothing stops it.
Either cancel that key too, or have a command that passes a refusal take the reservation afresh.
