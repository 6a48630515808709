// Package intake has the commands that carry what the links brought, steps and deliveries, and the background
// work that takes their pieces and watermarks in. That work changes nothing that readers see until the next step.
package intake
