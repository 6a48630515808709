# The test of a last disk guessed from counts of sent bytes

A model wrote this. The test now asks Earth. [Q3](Q3.md) has what was and was not established.
