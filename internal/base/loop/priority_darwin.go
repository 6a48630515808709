package loop

func shortenSlices() {}

func yielding(f func()) { f() }
