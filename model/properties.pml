/*
 * What all the models share. A run checks the properties in the set CHECKED.
 * WEAKENED names one rule to leave out, to show that the properties notice.
 */
hidden byte checked, weakened;
c_code {
	static int readNumber(const char *name, int otherwise) {
		return getenv(name) ? atoi(getenv(name)) : otherwise;
	}
}
inline readChecks() {
	c_code {
		checked = readNumber("CHECKED", 255);
		weakened = readNumber("WEAKENED", 0);
	}
}

#define check(property, holds) assert(!(checked & property) || (holds))
#define RULE(r) (weakened != r)

#define CAN_FINISH 128 /* the running outposts can always finish without a lucky replay */

/* The skip gives a loop at the end of the body somewhere to break to. */
#define STEP(body) :: d_step { body; skip }
