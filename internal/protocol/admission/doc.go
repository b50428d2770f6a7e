// Package admission decides when a client's command may be sent to the cluster, and whether it may be sent again.
package admission
