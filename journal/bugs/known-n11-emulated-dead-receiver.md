# In an emulated network, a dead receiver stopped finality

**Found by** the project's own notes, and shown by a tester (a model): with a named receiver killed, nothing became final at its outpost.

**Cause.** A link has one address at the emulator, which delivered only to the named receiver.

**Fix.** A sender that hears of the dead receiver puts a short notice ahead of its datagrams. The emulator then delivers through a receiver of its own, as
it does where the file names none. A sender whose own receiver is dead does so too while it is out of touch, since it can't hear of the other.
Having the emulator ask the receiver whether it runs was not built, because a receiver never answers anything.

**Test.** `TestASenderCanGoRoundANamedReceiver` in `lab/emulator`, which failed before.

**Cost.** The notice also turns what is already in flight, so an emulated network loses a light time less than a real one.
