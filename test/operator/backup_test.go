package operator_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/test/testcluster"
)

// repositoryFlags name a repository and its key file.
type repositoryFlags []string

func (r repositoryFlags) newCommand(arguments ...string) []string {
	return slices.Concat([]string{"backup"}, arguments, r)
}

func createRepository(f *fixture, locationFlags ...string) repositoryFlags {
	repository := repositoryFlags(append(locationFlags, "--key-file", filepath.Join(f.t.TempDir(), "backup.key")))
	f.runSerafin(repository.newCommand("init")...)
	return repository
}

func TestBackupCommands(t *testing.T) {
	t.Parallel()
	testcluster.ReserveSlots(t, 2)
	source, target := startFixture(t, testcluster.Options{}), startFixture(t, testcluster.Options{})
	for _, step := range []struct {
		name string
		test func(source, target *fixture)
	}{
		{"EndpointsRefuseInvalidRecords", testInvalidRecords},
		{"BadInputChangesNothing", testBadBackupInput},
		{"Directory", func(source, target *fixture) {
			testBackupAndRestore(source, target, createRepository(source, "--repository", filepath.Join(source.t.TempDir(), "new", "repository")))
		}},
		{"S3", func(source, target *fixture) {
			server := objectstoretest.StartS3(source.t)
			testBackupAndRestore(source, target, createRepository(source, "--repository", server.Location, "--credentials-file", server.CredentialsFile))
		}},
	} {
		t.Run(step.name, func(t *testing.T) {
			step.test(&fixture{Cluster: source.Cluster, t: t, clusterPath: source.clusterPath}, &fixture{Cluster: target.Cluster, t: t, clusterPath: target.clusterPath})
		})
	}
}

func testBackupAndRestore(source, target *fixture, repository repositoryFlags) {
	t, ctx, api := source.t, source.t.Context(), source.NewClient()
	kept, purged, template := completeEnvelope(t, api), completeEnvelope(t, api), make([]byte, 3<<20)
	rand.Read(template)
	source.runSerafin(repository.newCommand("run", "--dir", source.Directory)...)
	require.Regexp(t, `Last complete backup.* \w+ ago`, source.runSerafin("status", "--cluster", source.clusterPath))

	follower := exec.CommandContext(ctx, testcluster.GetExecutable(t), repository.newCommand("run", "--dir", source.Directory, "--follow", "--interval", "1s")...)
	require.NoError(t, follower.Start())
	open, err := api.CreateEnvelope(ctx, client.CreateRequest{
		Title: "Plan", Parties: []client.Party{{ID: "p1", Name: "A", Email: "a@example.com"}}, Documents: []client.File{client.NewFile("plan.pdf", template)},
	})
	require.NoError(t, err)
	outputDirectory := t.TempDir()
	source.WaitUntil("the repository has the new envelope", func() error {
		_, err := source.trySerafin(repository.newCommand("export", open.EnvelopeID, "--output", outputDirectory)...)
		return err
	})
	require.NoError(t, errors.Join(follower.Process.Signal(os.Interrupt), follower.Wait(), api.PurgeEnvelope(ctx, purged.ID)))
	report := decodeJSON[backup.Report](t, source.runSerafin(repository.newCommand("run", "--dir", source.Directory, "--json")...))
	require.EqualValues(t, 1, report.Counts[backup.OutcomePurged])

	require.Contains(t, source.runSerafin(repository.newCommand("prune", "--dir", source.Directory)...), "1 retained")
	exportPath, keysPath := filepath.Join(outputDirectory, "purged.zip"), filepath.Join(outputDirectory, "keys.json")
	source.runSerafin(repository.newCommand("export", "--envelope", purged.ID, "-o", exportPath)...)
	require.NoError(t, os.WriteFile(keysPath, []byte(source.runSerafin("public-keys", "--json", "--cluster", source.clusterPath)), 0o600))
	require.Contains(t, source.runSerafin("verify", exportPath, "--keys", keysPath), "ORIGIN VERIFIED")
	require.Contains(t, source.runSerafin(repository.newCommand("prune", "--dir", source.Directory, "--keep-purged", "0s")...), "1 pruned")
	require.Contains(t, source.runSerafin(repository.newCommand("unlock")...), "no lock")
	source.runSerafin(repository.newCommand("verify")...)

	_, err = target.trySerafin(repository.newCommand("restore", "--dir", target.Directory, "--all")...)
	require.ErrorContains(t, err, "--confirm-data-loss")
	target.runSerafin(repository.newCommand("restore", "--dir", target.Directory, "--all", "--confirm-data-loss")...)
	api = target.NewClient()
	restored, err := api.GetEnvelope(ctx, kept.ID)
	require.NoError(t, err)
	keys, err := api.GetKeys(ctx)
	require.NoError(t, errors.Join(err, restored.Verify(keys)))
	require.Equal(t, kept.Seal, restored.Seal)
	size, err := api.DownloadFile(ctx, client.NewFile("", template).SHA256, io.Discard)
	require.NoError(t, err)
	require.EqualValues(t, len(template), size)
	_, err = api.GetEnvelope(ctx, purged.ID)
	require.True(t, client.HasCode(err, client.CodePurged), err)
	require.Contains(t, target.runSerafin("audit", "list", "--dir", target.Directory, "--json"), `"operation":"restore"`)
}

func testBadBackupInput(source, target *fixture) {
	t, directory := source.t, source.t.TempDir()
	runInDirectory := func(line string) (string, error) {
		arguments := strings.Fields("backup " + line)
		for index, argument := range arguments {
			arguments[index] = strings.NewReplacer("SOURCE", source.Directory, "TARGET", target.Directory).Replace(argument)
		}
		return command{directory: directory}.tryProgram(t, testcluster.GetExecutable(t), arguments...)
	}
	const valid, unknownID = " --repository r --key-file k", "a00000000000000000000000000000001"
	for _, line := range []string{"init" + valid, "init --repository other --key-file other.key", "run --dir SOURCE" + valid} {
		_, err := runInDirectory(line)
		require.NoError(t, err)
	}
	listFiles := func() string {
		return command{}.runProgram(t, "find", directory, "-type", "f", "-printf", `%p %s %T@\n`)
	}
	filesBefore := listFiles()
	for line, expected := range map[string]string{
		"init --repository r --key-file new.key":               "is not empty",
		"init --repository new --key-file k":                   "--key-file k exists",
		"init --repository r --key-file r/new.key":             "inside the repository",
		"init --repository ftp://host/r --key-file new.key":    "neither a directory nor s3://",
		"init --repository s3://bucket/r --key-file new.key":   "--credentials-file",
		"verify --repository . --key-file k":                   "not a backup repository",
		"verify --repository missing --key-file k":             "no such file or directory",
		"verify --repository r --key-file r/repository.json":   "is not a key file",
		"run --dir SOURCE --repository r --key-file other.key": "wrong key",
		"run --dir TARGET" + valid:                             "belongs to another cluster",
		"run --dir TARGET --follow" + valid:                    "belongs to another cluster",
		"run --dir SOURCE --concurrency 0" + valid:             "--concurrency is 0",
		"run --dir SOURCE --interval 5s" + valid:               "needs --follow",
		"prune --dir TARGET" + valid:                           "belongs to another cluster",
		"prune --dir SOURCE --keep-purged -1h" + valid:         "must not be negative",
		"restore --dir TARGET" + valid:                         "exactly one of",
		"restore --dir TARGET --all --tenant demo" + valid:     "exactly one of",
		"restore --dir TARGET --tenant nobody" + valid:         `no envelope of tenant "nobody"`,
		"restore --dir TARGET --envelope lease" + valid:        "is not an envelope id",
		"restore --dir TARGET --envelope " + unknownID + valid: "has no envelope " + unknownID,
		"export --all --purged-since yesterday" + valid:        "RFC 3339",
		"export --all --repository other --key-file other.key": "the repository is empty",
	} {
		_, err := runInDirectory(line)
		require.ErrorContains(t, err, expected, line)
	}
	require.Equal(t, filesBefore, listFiles())
}

func testInvalidRecords(source, target *fixture) {
	t := source.t
	id, err := ids.ParseEnvelopeID(completeEnvelope(t, source.NewClient()).ID)
	require.NoError(t, err)
	path := backupapi.EnvelopesPath + backupapi.FormatKey(ids.NewEnvelopeKey(ids.NewTenant(testcluster.Tenant), id))
	waitForAnswer := func(f *fixture, method, path, body string) (answer response) {
		f.WaitUntil("the node answers", func() error {
			if answer = f.sendRequest("a1", method, path, f.File.OperatorToken, body); answer.status == http.StatusServiceUnavailable {
				return errors.New(answer.body)
			}
			return nil
		})
		return answer
	}
	for _, path := range []string{backupapi.ClusterPath, backupapi.ShardsPath + "0", path, path + backupapi.FileSuffix} {
		require.Equal(t, http.StatusForbidden, source.sendRequest("a1", http.MethodGet, path, source.File.Tokens[testcluster.Tenant], "").status)
	}
	for _, path := range []string{backupapi.ShardsPath + "4", backupapi.ShardsPath + "0?request=_w", backupapi.EnvelopesPath + id.String(), path + backupapi.FileSuffix} {
		require.Equal(t, http.StatusBadRequest, waitForAnswer(source, http.MethodGet, path, "").status, path)
	}
	encoded := waitForAnswer(source, http.MethodGet, path, "").body
	authority, err := admin.OpenKeyAdministrator(target.Directory, target.File, io.Discard)
	require.NoError(t, err)
	for expected, change := range map[string]func(*backupapi.Record){
		"unknown seal key": func(*backupapi.Record) {},
		"step 1 has hash":  func(record *backupapi.Record) { record.Steps[0].Step.Request.Title = "Other" },
		"unknown type":     func(record *backupapi.Record) { record.GetLastStep().Request.Type = 99 },
		"has envelope key": func(record *backupapi.Record) { record.EnvelopeKey = nil },
		"file_not_found":   func(record *backupapi.Record) { record.Steps = record.Steps[:1] },
	} {
		record := &backupapi.Record{}
		require.NoError(t, proto.Unmarshal([]byte(encoded), record))
		change(record)
		changed, err := proto.Marshal(record)
		require.NoError(t, err)
		signature, err := authority.SignRecord(record)
		require.NoError(t, err)
		answer := waitForAnswer(target, http.MethodPut, path+"?"+backupapi.SignatureParameter+"="+signature, string(changed))
		require.Regexp(t, `^4\d\d .*`+expected, fmt.Sprint(answer.status, " ", answer.body))
	}
	require.Equal(t, http.StatusNotFound, waitForAnswer(target, http.MethodGet, path, "").status)
}
