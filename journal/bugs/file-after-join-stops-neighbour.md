# In an upgraded network, a file that listed a newcomer stopped its neighbour

**Found by** a tester, which was a model. After a join, the manual has the network file copied to every folder when a machine is replaced. Folders of the fourth release refused it with "no key for the link", and their replicas exited at the next start.

**Cause.** `openRing` wanted a founding key for every listed link, unless the folder had a grant. A newcomer's link takes its keys from cards, with or without a grant.

**Fix.** It asks for no founding key where the far end is a newcomer.

**Tests.** `folder.TestAFolderOfTheFourthReleaseTakesALinkToANewcomer`.

**Cost.** None.
