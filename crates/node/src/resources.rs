//! Checks and opens what a node runs on: its data directory, its ports and its enclave.

use std::fs::File;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use nuvale_api::files::{ClusterDirectory, check_exists, replace_file};
use nuvale_consensus::CounterWitness;
use nuvale_consensus::{Input, Replica, StateMachine, TestSwitch};
use nuvale_enclave::{Counter, ProcessError};
use nuvale_execution::{Attachment, LogRecord};
use nuvale_storage::{DeferrableParts, RetainedLock, Storage, StorageError, StorageOptions};
use nuvale_types::{Committee, Epoch, EpochChain, NodeId, NodeIdentity, SigningKey};
use tokio::net::TcpListener;

use crate::descriptors::SocketLimits;
use crate::dirty_marker::{get_last_restore_file, has_unrecorded_restore};
use crate::enclave::{
    EnclaveClient, EnclaveExit, EnclaveSession, EnclaveSource, OpenedSession, SessionOptions,
    StoredWitness,
};
use crate::events::{Event, EventSender};
use crate::health::{SharedHealth, StartStep};
use crate::identity::{IdentityCheck, MismatchError};
use crate::listener::{bind_listener, derive_listen_address};
use crate::membership::find_outgoing_committee;
use crate::recovery_files::{
    check_commit_is_kept, check_history_is_kept, install_planned_state, load_received_epochs,
};
use crate::settings::NodeSettings;

const ENCLAVE_START_TIMEOUT: Duration = Duration::from_secs(30);
/// For an enclave that the operator has started already.
const COUNTER_FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The enclave's exit code for an unusable file.
const UNUSABLE_FILE_EXIT_CODE: i32 = 2;

/// Wraps the replica of a test ledger so that `nuvale fault` can make it misbehave.
pub type FaultInjector = fn(Replica, TestSwitch) -> Box<dyn StateMachine>;

pub struct NodeOptions {
    /// The genesis, and any later epochs that the operator has saved. The ledger may have more.
    pub known_epochs: EpochChain,
    /// Holds the keys, `cluster.toml` and the blocks of installed recovery plans.
    pub directory: ClusterDirectory,
    pub node_id: NodeId,
    pub host_key: SigningKey,
    pub data_directory: PathBuf,
    pub enclave: EnclaveSource,
    /// R2: the operator declares that the node's disks were restored from a copy.
    pub is_restored: bool,
    /// Whether the node compresses the batches that it collects. It accepts compressed ones either way.
    pub compresses_batches: bool,
    pub settings: NodeSettings,
    /// Ignored unless the ledger is a test ledger.
    pub fault_injector: Option<FaultInjector>,
}

pub struct Listeners {
    pub peers: TcpListener,
    pub clients: TcpListener,
    pub limits: SocketLimits,
}

pub struct Resources {
    pub storage: Storage,
    /// The saved and the logged epochs together.
    pub epochs: EpochChain,
    pub enclave: EnclaveClient,
    pub counter: Counter,
}

impl Resources {
    /// Adds the epochs that the data directory has received to `options`. If files do not belong
    /// together, this fails before it writes to the data directory.
    pub fn open(
        options: &mut NodeOptions,
        retained_lock: &mut RetainedLock,
        events: &EventSender,
        health: &SharedHealth,
    ) -> anyhow::Result<Self> {
        options.build_check(&options.known_epochs).check_data(&options.data_directory)?;
        load_received_epochs(&mut options.known_epochs, &options.data_directory)?;
        let checked_counter = options.check_keys()?;
        let has_lost_state = checked_counter.as_ref().is_some_and(|counter| counter.has_lost_state);
        // A limit that is too low must not wait for the replay.
        SocketLimits::from_process_limit(options.known_epochs.current(), &options.settings)?;

        health.publish_start_step(StartStep::ReplayLog);
        let restore_marker = get_restore_marker_file(&options.data_directory);
        let has_restore_marker = check_exists(&restore_marker)?;
        let mut is_restored = options.is_restored || has_restore_marker;
        if let Some(counter) = &checked_counter {
            let host_key_file = options.directory.get_host_key_file(options.node_id);
            is_restored |=
                has_unrecorded_restore(&options.data_directory, &host_key_file, counter)?;
        }
        // J3: the last part of any other node's log may hold the only copy of its last vote.
        let deferrable_parts =
            match options.settings.join.enabled && (is_restored || has_lost_state) {
                true => DeferrableParts::All,
                false => DeferrableParts::History,
            };
        let mut storage =
            options.open_storage(retained_lock, deferrable_parts, events.clone(), health)?;
        let mut epochs = storage.recovered.state.epochs().clone();
        let mut saved_proofs = options.known_epochs.proofs().iter();
        (saved_proofs.try_for_each(|proof| epochs.extend(proof.clone())))
            .context("cluster.epochs.json conflicts with the epochs in the data directory")?;
        let cluster_file = options.directory.get_cluster_file();
        (storage.history.iter())
            .try_for_each(|part| check_history_is_kept(&cluster_file, &epochs, part))
            .and_then(|()| check_commit_is_kept(&cluster_file, &epochs, &storage.recovered))
            .with_context(|| format!("cannot use the log in {:?}", options.data_directory))?;
        if storage.is_state_unconfirmed() && !storage.ledger.has_gap_in_last_part() {
            if install_planned_state(&mut storage, &epochs, &cluster_file, &options.data_directory)?
            {
                drop(storage);
                return Self::open(options, retained_lock, events, health);
            }
            tracing::warn!(
                "the log was replayed past a signed loss, so the node signs nothing until it has joined, \
                 which needs [join] enabled and a quorum of peers, or a recovery plan from its report"
            );
        }
        // The log may show that the keys were replaced.
        options.build_check(&epochs).check_host_key(options.host_key.public_key())?;

        health.publish_start_step(StartStep::ConnectEnclave);
        // The counter is read under the data directory's lock, so no other node moves it afterward.
        let stored_witness = StoredWitness::read_file(&options.data_directory);
        let OpenedSession { session, identity, counter, attachments } =
            options.open_session(&epochs, is_restored, stored_witness.witness.as_ref())?;
        let attached_blocks =
            storage.recovered.add_attached_blocks(&Attachment::decode_all(&attachments));
        // R2: the enclave has recorded the loss durably, so later starts need no declaration.
        if is_restored && counter.has_lost_state {
            record_restore(&options.data_directory, has_restore_marker);
        }
        if identity.is_counter_unowned && !counter.has_lost_state && !storage.has_lost_records {
            let check = options.build_check(&epochs);
            check.check_unowned_counter(&counter, &storage.recovered, &options.data_directory)?;
        }
        if !attached_blocks.is_empty() {
            health.publish_start_step(StartStep::MigrateLog);
        }
        (storage.log.migrate_records(attached_blocks.into_iter().map(LogRecord::Block).collect()))
            .context(
                "cannot log the blocks that release 0.3.0 has left in the counter file (S3)",
            )?;
        if let Some(vote) = counter.last_vote
            && counter.epoch == storage.recovered.state.committee().epoch()
            && let Err(error) = storage.ledger.restore_vote_chain(
                &mut storage.recovered,
                vote.block,
                vote.prepared_height,
            )
        {
            tracing::warn!(%error, "cannot read the chain of the last vote, so the node signs no report until it votes again or restarts");
        }
        let (opened_events, stored_events) = (events.clone(), events.clone());
        let on_opened = move |opened| opened_events.send_event(Event::EnclaveOpened(opened));
        let on_stored = move |result: anyhow::Result<()>| {
            stored_events.send_event(result.map_or_else(Event::Failure, |()| Event::WitnessStored))
        };
        let mut enclave = EnclaveClient::new(
            options.enclave.clone(),
            identity,
            stored_witness,
            on_opened,
            on_stored,
        )?;
        enclave.attach_session(session, &counter);
        health.publish_start_step(StartStep::LoadState);
        Ok(Self { storage, epochs, enclave, counter })
    }
}

/// R2: an operator creates this file to declare a restore for the next start alone.
pub fn get_restore_marker_file(data_directory: &Path) -> PathBuf {
    data_directory.join("restored")
}

/// A failure is only logged, so that a node with a full disk still starts.
fn record_restore(data_directory: &Path, has_restore_marker: bool) {
    let (marker_file, path) =
        (get_restore_marker_file(data_directory), get_last_restore_file(data_directory));
    if has_restore_marker {
        if let Err(error) = std::fs::rename(&marker_file, path) {
            tracing::warn!(%error, "cannot remove {marker_file:?}, so each start has lost state");
        }
    } else if let Err(error) = replace_file(&path, &[]) {
        tracing::warn!(%error, "cannot create {path:?}, so start any next keys with --restored");
    }
}

/// Returns the counter and the attachments of the enclave at `socket`, which must be that of `node_id`.
pub fn fetch_counter(
    socket: &Path,
    directory: &ClusterDirectory,
    node_id: NodeId,
    epochs: &EpochChain,
) -> anyhow::Result<(Counter, Vec<Vec<u8>>)> {
    let check = IdentityCheck { directory, node_id, epochs };
    let options = SessionOptions {
        check_identity: &|identity| Ok(check.check_enclave(identity)?),
        declare_lost_state: false,
        witness: None,
        timeout: Some(COUNTER_FETCH_TIMEOUT),
    };
    let opened = EnclaveSession::open(&EnclaveSource::Socket(socket.into()), &options)?;
    Ok((opened.counter, opened.attachments))
}

impl NodeOptions {
    fn build_check<'a>(&'a self, epochs: &'a EpochChain) -> IdentityCheck<'a> {
        IdentityCheck { directory: &self.directory, node_id: self.node_id, epochs }
    }

    /// Returns the counter, unless the enclave has exited.
    fn check_keys(&self) -> anyhow::Result<Option<Counter>> {
        self.build_check(&self.known_epochs).check_host_key(self.host_key.public_key())?;
        match self.open_session(&self.known_epochs, false, None) {
            Ok(opened) => opened.session.close().map(|()| Some(opened.counter)),
            // The usual cause is a node that is running already, which the data directory reports.
            Err(error) if error.is::<EnclaveExit>() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Whether the enclave of a production ledger gives no protection against this node's user.
    pub(crate) fn check_enclave_key_exposure(&self) -> bool {
        let file = self.directory.get_enclave_key_file(self.node_id);
        let is_test_ledger = self.known_epochs.current().configuration().test_ledger;
        let is_exposed = !is_test_ledger && File::open(&file).is_ok();
        if is_exposed {
            tracing::warn!(
                "this node's user can read {}, so whoever breaks the node can sign as its enclave: \
                 run nuvale-enclave as another user, as deploy/install-node does",
                file.display()
            );
        }
        is_exposed
    }

    fn open_session(
        &self,
        epochs: &EpochChain,
        declare_lost_state: bool,
        witness: Option<&CounterWitness>,
    ) -> anyhow::Result<OpenedSession> {
        let options = SessionOptions {
            check_identity: &|identity| {
                let check = self.build_check(epochs);
                check.check_enclave(identity)?;
                Ok(check.check_key_pair(self.host_key.public_key(), identity.key)?)
            },
            declare_lost_state,
            witness,
            timeout: Some(ENCLAVE_START_TIMEOUT),
        };
        EnclaveSession::open(&self.enclave, &options).map_err(|error| match error.downcast_ref() {
            Some(EnclaveExit(status)) if status.code() == Some(UNUSABLE_FILE_EXIT_CODE) => {
                MismatchError("the enclave refused its files, for the reason above".into()).into()
            }
            Some(EnclaveExit(status))
                if status.code() == Some(ProcessError::FULL_DISK_EXIT_CODE.into()) =>
            {
                let (path, cause) = ("the enclave's counter".into(), ErrorKind::StorageFull.into());
                StorageError::Io { operation: "create", path, cause }.into()
            }
            _ => error,
        })
    }

    fn open_storage(
        &self,
        retained_lock: &mut RetainedLock,
        deferrable_parts: DeferrableParts,
        events: EventSender,
        health: &SharedHealth,
    ) -> anyhow::Result<Storage> {
        let genesis = Committee::clone(self.known_epochs.get_committee(Epoch(0))?);
        let needs_capacity =
            self.settings.archive.is_some() && !genesis.configuration().test_ledger;
        let replay_progress = health.replay_progress.clone();
        let options = StorageOptions {
            replay_progress,
            deferrable_parts,
            repairs_log_gaps: true,
            known_epochs: Some(self.known_epochs.clone()),
            installed_loss_directory: Some(self.directory.get_cluster_file().with_file_name(".")),
            ..self.settings.get_storage_options(self.node_id)
        };
        let storage = nuvale_storage::open_retaining_lock(
            &self.data_directory,
            retained_lock,
            genesis,
            options,
            move |durable| {
                let event =
                    durable.map(|record_count| Event::Input(Input::LogDurable { record_count }));
                events.send_event(event.unwrap_or_else(|error| Event::Failure(error.into())));
            },
        )?;
        if needs_capacity {
            storage.ledger.space().check_capacity_for_archive()?;
        }
        Ok(storage)
    }

    pub(crate) fn bind_listeners(&self, epochs: &EpochChain) -> anyhow::Result<Listeners> {
        Ok(Listeners {
            limits: SocketLimits::from_process_limit(epochs.current(), &self.settings)?,
            peers: bind_listener(self.get_peer_address(epochs)?)?,
            clients: bind_listener(self.get_client_address(epochs)?)?,
        })
    }

    pub(crate) fn get_peer_address(&self, epochs: &EpochChain) -> anyhow::Result<SocketAddr> {
        (self.settings.peer_listen_address)
            .map_or_else(|| derive_listen_address(&self.find_identity(epochs)?.peer_address), Ok)
    }

    pub(crate) fn get_client_address(&self, epochs: &EpochChain) -> anyhow::Result<SocketAddr> {
        (self.settings.client_listen_address)
            .map_or_else(|| derive_listen_address(&self.find_identity(epochs)?.client_address), Ok)
    }

    pub(crate) fn get_monitor_address(&self, epochs: &EpochChain) -> anyhow::Result<SocketAddr> {
        let derive = || {
            let port = self.get_client_address(epochs)?.port().wrapping_add(1);
            Ok((Ipv4Addr::LOCALHOST, port).into())
        };
        self.settings.monitor_listen_address.map_or_else(derive, Ok)
    }

    fn find_identity<'a>(&self, epochs: &'a EpochChain) -> anyhow::Result<&'a NodeIdentity> {
        let mut committees = [epochs.current()].into_iter().chain(find_outgoing_committee(epochs));
        committees.find_map(|committee| committee.find_node(self.node_id)).context(
            "no known configuration lists this node: add it with `nuvale configuration propose`, then run `nuvale configuration fetch`",
        )
    }
}
