// Package references compares the records with the extents, and decides which bytes no record needs (I12).
package references

import "time"

const tableTimeout = 5 * time.Second
