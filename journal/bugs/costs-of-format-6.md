# What the fixes of format 6 cost

A model wrote this, and made the measurements.
