//go:build unix

package fleet

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// BeginProfile asks for a CPU profile on a connection to a peer's metrics. Its length isn't known yet, so it asks for a day.
func BeginProfile(conn net.Conn) error {
	_, err := fmt.Fprintf(conn, "GET /debug/pprof/profile?seconds=86400 HTTP/1.0\r\nHost: %s\r\n\r\n", conn.RemoteAddr())
	return err
}

// EndProfile closes its half of the connection, which cancels the request's context. The handler of net/http/pprof
// then stops profiling, and sends what it has.
func EndProfile(conn *net.TCPConn) ([]byte, error) {
	defer conn.Close()
	if err := errors.Join(conn.SetDeadline(time.Now().Add(time.Minute)), conn.CloseWrite()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, body)
	}
	return body, err
}
