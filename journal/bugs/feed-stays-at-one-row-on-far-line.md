# After an outage, a feed on a far line stayed at one row a page

The account is in [feed-never-catches-up-on-slow-line](feed-never-catches-up-on-slow-line.md), whose first fix brought this.
