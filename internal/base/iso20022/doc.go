// Package iso20022 reads the standard's orders, which are pain.001, pacs.008 and pacs.004, and writes the status reports that
// answer them. It checks a message against its own counts and sums, and knows nothing of the network. Package sheet makes
// rows of a pain.001 file's transfers, and package clearing carries out the other two.
package iso20022
