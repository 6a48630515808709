# `pay` into a closed pipe paid, and died without a word

Found by a model that tested the clients. See [accepted-payment-exits-1](accepted-payment-exits-1.md).
