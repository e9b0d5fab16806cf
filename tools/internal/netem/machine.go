//go:build linux

package netem

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// MTU is the largest IP packet on an ordinary network.
const MTU = 1500

// A Machine is a network namespace with one port. The namespace has no name and no route
// to the host's network: it ends with its last process, however the program that made it ends.
type Machine struct {
	*Port
	namespace *os.File
}

// AddMachine makes a machine with the given IPv4 address.
func (n *Network) AddMachine(addr netip.Addr, link Link) (*Machine, error) {
	var namespace *os.File
	var tun *TUN
	err := elsewhere(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		if namespace, err = os.Open(threadNamespace); err != nil {
			return err
		}
		if tun, err = OpenTUN("net0"); err != nil {
			return err
		}
		return IP("", "link set lo up", Tune("net0", MTU), fmt.Sprintf("addr add %s/32 dev net0", addr),
			"link set net0 up", "route add default dev net0")
	})
	if err != nil {
		if tun != nil {
			tun.Close()
		}
		namespace.Close()
		return nil, fmt.Errorf("make a network namespace for %s (this needs root, /dev/net/tun and ip): %w", addr, err)
	}
	return &Machine{n.Attach(tun, addr, link), namespace}, nil
}

// Do runs f on the machine: the sockets that it opens and the processes that it starts,
// though not the goroutines, belong there.
func (m *Machine) Do(f func() error) error {
	return elsewhere(func() error { return unix.Setns(int(m.namespace.Fd()), unix.CLONE_NEWNET) }, f)
}

// Close disconnects the machine. It doesn't end its processes.
func (m *Machine) Close() error { return errors.Join(m.Port.Close(), m.namespace.Close()) }

// Within returns the like of Machine.Do for a namespace that `ip netns add` made.
func Within(name string) func(f func() error) error {
	return func(f func() error) error {
		namespace, err := os.Open("/run/netns/" + name)
		if err != nil {
			return err
		}
		defer namespace.Close()
		return (&Machine{namespace: namespace}).Do(f)
	}
}

const threadNamespace = "/proc/thread-self/ns/net"

// elsewhere runs f on this thread, in the namespace that enter moves it to.
func elsewhere(enter, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNamespace)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := enter(); err != nil {
		return err
	}
	defer func() {
		if err := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Sprintf("a thread is stranded in another network namespace: %v", err))
		}
	}()
	return f()
}

// A TUN is a network device. It is no os.File, which would wake a thread for every packet.
type TUN struct {
	Name string
	fd   int
}

// Close removes the device.
func (t *TUN) Close() error { return unix.Close(t.fd) }

// OpenTUN creates a device. It fails with EBUSY if the name is taken.
func OpenTUN(name string) (*TUN, error) {
	ifr, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	ifr.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_TUN_EXCL | unix.IFF_VNET_HDR)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, ifr); err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	return &TUN{name, fd}, nil
}

// Tune returns the ip command that prepares a device: a queue so long that only the
// emulated one drops, and no IPv6 address, so that an idle link carries nothing.
func Tune(device string, mtu int) string {
	return fmt.Sprintf("link set %s mtu %d txqueuelen 20000 addrgenmode none", device, mtu)
}

// IP runs ip(8) commands in a named namespace, or in the caller's if the name is empty.
func IP(namespace string, commands ...string) error {
	args := []string{"-batch", "-"}
	if namespace != "" {
		args = append([]string{"-n", namespace}, args...)
	}
	cmd := exec.Command("ip", args...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", commands, err, out)
	}
	return nil
}
