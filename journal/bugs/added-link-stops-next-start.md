# A link that was added to the network file stopped the next start at both its ends

**Found by** a tester, which was a model. Running replicas took the file up with no alarm. After a power cut none of them started: "it has no key for the link".

**Cause.** `init` wrote keys only for the links that were listed then, and nothing wrote them again. A start checked them, and a reread did not.

**Fix.** A replica's secrets have a key for every link that its outpost could have, so a new link takes only the network file. Each key is still held only at its two ends.
For folders of earlier releases, `certs renew` writes `secrets.toml` too. A reread checks the keys as a start does, and any file that it refuses sets off the folder's scrub, so the alarm
comes and goes within a second or two and not a minute.

**The same mistake elsewhere.** The scrub called a replica unable to start once a link was added or taken out, which held up the very `replica restart` that the change needs. A running receiver took up another network's file.

**Test.** `folder.TestALinkCanBeAdded`.

**Not done.** A folder of an earlier release whose alarm is ignored still doesn't start. We weighed starting without the link, but the far end would then route over a link that nobody hears.

**Cost.** 126 keys in a folder at most.
