# The demo can fail on two busy cores

A model ran it twice on two cores, on a machine with a load of about 240 whose other work shared those cores. **It is open.**

The first run verified, in 141 s. The second failed as Mars's links were to return: `can't reach the emulator`, since a change of weather got no answer within the 20 s of the emulator's client.
The whole network had almost stopped meanwhile, at about 100 payments a second in place of 1,090, and the demo's own lines of progress came up to 10 s apart in place of 5.

So the failure was a deadline in the lab, and no broken promise was reported. Whether the emulator lacked CPU or waited for the disk, where it saves the weather before it answers, is not established. Nor is it that earlier failures were the same.
The deadline was not raised. There is no marked test, since the failure needs a starved machine, and the README still warns of it.
