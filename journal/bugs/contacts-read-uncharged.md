# Forty calls of `GetContacts` took a replica to 1.1 GiB

A model that tested the API found it, with a plan of 50,000 contacts. The list was built with no slot and no charge. It is now charged 640 bytes
a contact before its messages are built, so a token gets two of the largest lists at a time. The gate and its test are in
[payment-look-ups-unbounded-memory](payment-look-ups-unbounded-memory.md).
