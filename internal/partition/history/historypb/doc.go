// Package historypb has the messages of package history.
package historypb
