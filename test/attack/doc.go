// Package attack has only tests. In each, a member that is built from the
// internal packages misbehaves towards a fleet of whole peers on loopback, and
// honest members must still get right answers. README.md lists them.
package attack
