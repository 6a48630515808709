# `replica restart` stopped a replica whose certificate was unusable

Fixed. It has [one account](restart-ignores-followers-apart.md) with another case.
