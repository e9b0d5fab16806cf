package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/net/netutil"

	"tidewater"
	"tidewater/internal/front/api"
	"tidewater/internal/front/control"
)

type serveFlags struct {
	listen, advertise, metrics address
	api                        address
	apiTokenFile               string
	site, sync                 string
	logLevel, logFormat        string
	cacheSize                  byteSize
	retention                  period
	noSharing                  bool
}

func serveCommand(a *app) *cobra.Command {
	f := serveFlags{sync: "auto", logLevel: "info", logFormat: "text"}
	cmd := &cobra.Command{
		Use:   "serve --listen HOST:PORT",
		Short: "Run the peer",
		Long: `Serve runs the peer until it is interrupted. Meanwhile, other commands on the
folder talk to it. Once it is ready it prints "ready HOST:PORT", followed by
NAME=VALUE pairs; with port 0 it picks a free port. Logs go to stderr.`,
		Example: `  tidewater serve --listen :7400 --advertise harbour.example.org:7400 --site north
  tidewater serve --listen :7400 --api 127.0.0.1:8080 --sync manual --cache-size 2GB`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return a.serve(f) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Var(&f.listen, "listen", "where other peers connect")
	flags.Var(&f.advertise, "advertise", "the address that other peers dial, if it isn't that of --listen")
	// Off, as it opens a port at which this account, or whoever has the token, reads and writes as this member. Turn it on for the
	// page, GIS or scripts. The gain was not measured, and there is no journal entry.
	flags.Var(&f.api, "api", "serve the web page, the HTTP API and OGC API - Features here; other accounts and machines need a token")
	flags.StringVar(&f.apiTokenFile, "api-token-file", "", "the `FILE` that holds that token (default: $TIDEWATER_API_TOKEN)")
	flags.StringVar(&f.site, "site", "", "the `NAME` of this station's site; copies go to different sites")
	// Manual sends no commits unasked, and keeps the head still between syncs. Off, as commits then stay on one disk until someone
	// syncs. Turn it on for a costly link, or for work that needs a steady head. The gain was not measured, and there is no journal
	// entry.
	addChoiceFlag(cmd, &f.sync, "sync", "with manual, a boat exchanges commits and moves its head only on sync", "auto", "manual")
	// Off, as boats behind one link then each bring down the same records. Turn it on if the local network itself is paid for by the
	// byte, or if other members must not learn what this boat asks for (journal/harbour.md).
	flags.BoolVar(&f.noSharing, "no-sharing", false, "don't share downloads with other boats, or show them this one's searches")
	flags.Var(&f.cacheSize, "cache-size", "disk for data that is neither kept nor in custody, such as 2GB")
	addRetentionFlag(cmd, &f.retention)
	// Off, as it asks for no token. Turn it on, on a private address, to monitor or profile a peer. The gain was
	// not measured, and there is no journal entry.
	flags.Var(&f.metrics, "metrics", "serve Prometheus /metrics here to anyone, and /debug/pprof/ to this account on loopback")
	addChoiceFlag(cmd, &f.logLevel, "log-level", "the least that is logged", "debug", "info", "warn", "error")
	addChoiceFlag(cmd, &f.logFormat, "log-format", "how log lines are written", "text", "json")
	cmd.MarkFlagRequired("listen")
	return cmd
}

func (a *app) serve(f serveFlags) error {
	log, err := f.logger(&impatientWriter{to: a.stderr})
	if err != nil {
		return err
	}
	web, err := f.apiOptions()
	if err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // a peer outlives the reader of its log
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options := tidewater.Options{Log: log, CacheBytes: int64(f.cacheSize), Retention: time.Duration(f.retention)}
	peer, err := control.Own(tidewater.WithTimeout(ctx, a.timeout), a.dir, options)
	if err != nil {
		return err
	}
	s := &service{peer: peer, log: log, closers: []io.Closer{peer}}
	if err := s.start(a.dir, f, web); err != nil {
		return errors.Join(err, s.close())
	}
	if _, role := peer.Member(); role != "station" {
		allowGarbage(boatGCPercent)
	}
	relaxTimers()
	// Scripts wait for this line, so --json doesn't change it.
	fmt.Fprintln(a.stdout, "ready", strings.Join(s.ready, " "))

	releaseWhenIdle(ctx)
	stop() // a second signal kills
	log.Info("stopping")
	return s.close()
}

func (f serveFlags) logger(w io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	if f.logFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return slog.New(slog.NewTextHandler(w, options)), nil
}

// A service is a peer and the servers around it.
type service struct {
	peer    *tidewater.Peer
	log     *slog.Logger
	ready   []string    // the words of the ready line
	closers []io.Closer // in the order started
}

func (s *service) start(dir string, f serveFlags, web api.Options) error {
	l, bound, err := listenTCP("--listen", f.listen)
	if err != nil {
		return err
	}
	options := tidewater.ServeOptions{Advertise: string(f.advertise), Site: f.site, ManualSync: f.sync == "manual", NoSharing: f.noSharing}
	if err := s.peer.Serve(l, options); err != nil {
		l.Close()
		return err
	}
	id, role := s.peer.Member()
	s.ready = []string{bound, "peer=" + id, "role=" + role}
	if f.metrics != "" {
		if err := s.serveHTTP("metrics", f.metrics, metricsHandler(s.peer)); err != nil {
			return err
		}
	}
	if web.Log = s.log; f.api != "" {
		web.Atlas, web.Reader, web.TicketFile = s.peer.Atlas(), role == "reader", filepath.Join(dir, "tickets")
		if err := s.serveHTTP("api", f.api, api.Handler(s.peer, web)); err != nil {
			return err
		}
	}
	commands, err := control.Serve(dir, s.peer)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, commands)
	s.log.Info("ready", "listen", bound, "peer", id, "role", role, "version", tidewater.ThisVersion().String())
	return nil
}

// maxHTTPConns leaves the peer files to open, however many clients connect. Further ones wait.
const maxHTTPConns = 1024

// serveHTTP starts the server that the flag of that name asks for.
func (s *service) serveHTTP(flag string, at address, h http.Handler) error {
	l, bound, err := listenTCP("--"+flag, at)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler:           h,
		ConnContext:       api.ConnContext,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(netutil.LimitListener(l, maxHTTPConns)); err != http.ErrServerClosed {
			s.log.Error("stopped serving "+flag, "error", err)
		}
	}()
	s.closers = append(s.closers, server)
	s.ready = append(s.ready, flag+"="+bound)
	return nil
}

// close stops the servers first, and the peer that they use last.
func (s *service) close() (err error) {
	for i := len(s.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, s.closers[i].Close())
	}
	return err
}

// listenTCP also returns the address as it was asked for, with its real port.
func listenTCP(flag string, at address) (l net.Listener, bound string, err error) {
	l, err = net.Listen("tcp", string(at))
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w", flag, err)
	}
	host, port, _ := net.SplitHostPort(l.Addr().String())
	if asked, _, _ := net.SplitHostPort(string(at)); asked != "" {
		host = asked
	}
	return l, net.JoinHostPort(host, port), nil
}
